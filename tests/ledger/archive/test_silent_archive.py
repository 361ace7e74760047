"""A restore looks in the archive for the last probe IDs. S3 may take the connection, and never answer."""

import json
import signal
import socket
import sys
import time

import pytest

from hopsight.cluster.supervisor import ProcessGroup

PATIENCE_S = 30  # S3's client gives up after nearly two minutes
AT_A_TERMINAL = """
import runpy, signal
signal.signal(signal.SIGINT, signal.default_int_handler)  # a job in the background would ignore it
runpy.run_module("hopsight", run_name="__main__")
"""


@pytest.mark.parametrize("command", ["restore-ledger", "note-restore"])
def test_the_command_says_what_it_waits_for(tmp_path, monkeypatch, command):
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_EC2_METADATA_DISABLED"):
        monkeypatch.setenv(name, "true")
    with socket.create_server(("127.0.0.1", 0)) as silent:
        place = f"region=us-east-1&scheme=http&endpoint_override=127.0.0.1:{silent.getsockname()[1]}"
        settings = {
            "topology": "unused",
            "secret_file": "unused",
            "state_dir": str(tmp_path),
            "archive": {"url": f"s3://bucket/folder?{place}"},
            "probers": {"p": {"mailbox": 1, "replies": 2, "gateway": 3}},
            "analyzers": {"a": {"mailbox": 4, "localizer": 5, "capture": 6, "health": 7}},
            "stores": {"store-0": {"client": 8, "peer": 10, "guard": 12}},
            "apis": {"api": {"http": 14}},
        }
        (config := tmp_path / "hopsight.json").write_text(json.dumps(settings))
        arguments = ["store-0", str(config)] * (command == "restore-ledger")  # it never gets as far as the backup
        said = tmp_path / "said"
        process = ProcessGroup(
            [sys.executable, "-c", AT_A_TERMINAL, command, *arguments, "--config", str(config)], said
        )
        try:
            silent.settimeout(2 * PATIENCE_S)
            with silent.accept()[0]:
                give_up_at = time.monotonic() + PATIENCE_S
                while "waiting for the archive" not in said.read_text():
                    assert time.monotonic() < give_up_at, said.read_text()
                    time.sleep(0.1)
                process.send(signal.SIGINT)
                while not process.has_exited():
                    assert time.monotonic() < give_up_at, "Ctrl-C is ignored"
                    time.sleep(0.1)
        finally:
            process.kill()
