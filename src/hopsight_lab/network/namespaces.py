"""Network namespaces that no other process can see, and that end with this one, however it ends."""

import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWNS, CLONE_NEWNET = 0x0002_0000, 0x4000_0000
NAMES = Path("/run/netns")


class Unavailable(Exception):
    """This machine, or this user, cannot build a network. The message says why."""


def missing(programs: Iterable[str]) -> str | None:
    """Why namespaces cannot be made here and these programs run in them, if so."""
    if os.geteuid() != 0:
        return "only root can make network namespaces"
    if absent := [program for program in ("ip", "unshare", *programs) if not shutil.which(program)]:
        return f"not installed: {', '.join(absent)}"
    trial = subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True, text=True)
    return trial.stderr.strip() if trial.returncode else None


def isolate() -> None:
    """Moves this thread, and all that it starts from now on, to a network that has only a loopback."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise Unavailable(f"unshare: {os.strerror(ctypes.get_errno())}")
    NAMES.mkdir(exist_ok=True)
    shell(None, ["mount --make-rprivate /", f"mount -t tmpfs names {NAMES}", "ip link set lo up"])


def _set(namespace: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(namespace, CLONE_NEWNET):
        raise Unavailable(f"setns: {os.strerror(ctypes.get_errno())}")


def enter(namespace: Path) -> None:
    """Moves this thread to that network."""
    with namespace.open() as file:
        _set(file.fileno())


@contextmanager
def visiting(namespace: str) -> Iterator[None]:
    """Sockets that are opened meanwhile stay there."""
    with Path("/proc/thread-self/ns/net").open() as home:
        enter(NAMES / namespace)
        try:
            yield
        finally:
            _set(home.fileno())


def inside(namespace: str | None) -> list[str]:
    """What to put before a command to run it there. None is this process's own."""
    return ["ip", "netns", "exec", namespace] if namespace else []


def shell(namespace: str | None, lines: Iterable[str]) -> str:
    """Runs the lines as one script, and returns what they printed."""
    done = subprocess.run([*inside(namespace), "sh", "-e"], input="\n".join(lines), capture_output=True, text=True)
    if done.returncode:
        raise Unavailable(f"in {namespace or 'the lab'}: {' '.join(done.stderr.split())}")
    return done.stdout
