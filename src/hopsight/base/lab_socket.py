"""The lab's Unix sockets. That for control takes a line of JSON each way, and is all that the console knows of it."""

import contextlib
import json
import os
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from hopsight.base.inputs import BadInput

CONTROL_SOCKET, RINGS_SOCKET = "lab.sock", "rings.sock"


class LabError(Exception):
    """The lab is not running, or could not do what was asked."""


@contextlib.contextmanager
def address_in(folder: Path, name: str) -> Iterator[str]:
    """The address of a socket in the folder, by a name that is short enough however deep the folder is."""
    descriptor = os.open(folder, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/{name}"
    finally:
        os.close(descriptor)


def ask_lab(folder: Path, verb: str, **arguments: object) -> Any:
    try:
        with socket.socket(socket.AF_UNIX) as line, address_in(folder, CONTROL_SOCKET) as address:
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
