"""The lab's control socket: a line of JSON each way. It is all that the console knows of the lab."""

import contextlib
import json
import os
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from hopsight.base.inputs import BadInput


class LabError(Exception):
    """The lab is not running, or could not do what was asked."""


@contextlib.contextmanager
def control_address(folder: Path) -> Iterator[str]:
    """The lab's Unix socket, by a name that is short enough however deep the folder is."""
    descriptor = os.open(folder, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/lab.sock"
    finally:
        os.close(descriptor)


def ask_lab(folder: Path, verb: str, **arguments: object) -> Any:
    try:
        with socket.socket(socket.AF_UNIX) as line, control_address(folder) as address:
            line.connect(address)
            line.sendall(json.dumps({"verb": verb, "arguments": arguments}).encode() + b"\n")
            with line.makefile() as replies:
                reply = json.loads(replies.readline())
    except (OSError, ValueError) as error:
        raise LabError(f"{folder}: no lab is running there") from error
    if "bad_input" in reply:
        raise BadInput(reply["bad_input"])
    if "error" in reply:
        raise LabError(reply["error"])
    return reply["result"]
