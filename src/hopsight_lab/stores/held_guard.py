"""The real guard, which says where it has got to and waits for the answer: `held_guard.py NAME CONFIG SOCKET`."""

import contextlib
import socket
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from hopsight.base.config import load_config
from hopsight.base.logs import prepare_process
from hopsight.ledger.store.disks import Disks
from hopsight.ledger.store.guard import Guard
from hopsight.ledger.store.node import Node
from hopsight.ledger.store.quorum import Others


def main(name: str, config_file: str, moments: str) -> None:
    def reach(moment: str | None) -> None:
        if moment:
            with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as line:
                line.connect(moments)
                line.sendall(f"{name} {moment}".encode())
                line.recv(1)

    def around(owner: type, method: str, before: str | None, after: Callable[..., str | None]) -> None:
        real = getattr(owner, method)

        def held(self: object, *arguments: Any, **options: Any) -> object:
            reach(before)
            result = real(self, *arguments, **options)
            reach(after(result, **options))
            return result

        setattr(owner, method, held)

    def started(_: bool, hidden: bool = False, **__: object) -> str:
        return "hidden" if hidden else "public" if guard._report.round else "copying"

    around(Others, "begin_new_term", "quorum", lambda _: "new_term")
    around(Disks, "make_room", None, lambda _: "set_aside")
    around(Guard, "_report_stopped", None, lambda _: "waiting")
    around(Guard, "_start_on", "round", lambda _: None)
    around(Node, "start", None, started)
    around(Guard, "_passes_checks", None, lambda passed: "checked" if passed else None)
    around(Guard, "_take_up_service", "caught_up", lambda _: "serving")
    prepare_process(name)
    guard = Guard(load_config(Path(config_file)), name)
    guard.run()


if __name__ == "__main__":
    main(*sys.argv[1:])
