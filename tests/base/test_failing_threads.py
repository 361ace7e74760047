"""A node whose background thread or task fails ends, with the cause in its log. Its supervisor then starts it again."""

import subprocess
import sys

import pytest

NODE = """
import asyncio, threading, time
from types import SimpleNamespace
from hopsight.base.logs import prepare_process
prepare_process("api-0")
"""
THREAD = """
threading.Thread(target=lambda: 1 / 0, name="saving", daemon=True).start()
time.sleep(20)
"""
TASK = """
from hopsight.api.routes import _lifespan
async def follow():
    1 / 0
async def serve():
    node = SimpleNamespace(alert_feed=SimpleNamespace(follow=follow))
    async with _lifespan(SimpleNamespace(state=SimpleNamespace(node=node))):
        await asyncio.sleep(20)
asyncio.run(serve())
"""


@pytest.mark.parametrize(("work", "name"), [(THREAD, "saving"), (TASK, "follow")], ids=["thread", "task"])
def test_the_node_ends_and_says_why(work, name):
    node = subprocess.run([sys.executable, "-c", NODE + work], capture_output=True, text=True)
    assert node.returncode == 1 and f"part={name}" in node.stderr and "ZeroDivisionError" in node.stderr


def test_a_node_goes_on_when_its_log_cannot_be_written():
    work = "import structlog\nfor _ in range(1000): structlog.get_logger().warning('full')\nprint('alive')"
    with open("/dev/full", "w") as full:
        node = subprocess.run([sys.executable, "-c", NODE + work], stdout=subprocess.PIPE, stderr=full, timeout=60)
    assert node.stdout == b"alive\n"
