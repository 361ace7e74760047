"""The TCP network between the nodes of a local cluster, in a form that can be cut without privileges."""

import subprocess
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from multiprocessing import Pipe
from multiprocessing.connection import Connection

from hopsight.cluster.priority import ANALYZERS_LEAD, set_nice
from hopsight_lab.cluster import relay_process


class Relay:
    """Forwards each advertised port to the port on which the node listens.

    A cut holds bytes back in both directions and closes nothing, which is how a dead link looks to TCP. The bytes pass
    through a process of their own, so that none waits for this one's threads. It starts when it is first needed.
    """

    def __init__(self, process_groups: Callable[[], dict[int, str]]) -> None:
        self._process_groups, self._lock = process_groups, threading.Lock()
        self._running: tuple[subprocess.Popen, Connection] | None = None

    def forward(self, node: str, advertised_port: int, port: int) -> None:
        self._order("forward", node, advertised_port, port)

    def cut(self, node: str) -> None:
        self._order("cut", node, self._process_groups())

    def heal(self, node: str) -> None:
        self._order("heal", node)

    def close(self) -> None:
        if self._running:
            process, orders = self._running
            orders.close()
            process.kill()
            process.wait()

    def _order(self, *order: object) -> None:
        """Returns once it is carried out."""
        with self._lock:
            _, orders = self._running = self._running or self._start()
            orders.send(order)
            if error := orders.recv():
                raise error

    def _start(self) -> tuple[subprocess.Popen, Connection]:
        (orders, its_orders), (questions, its_questions) = Pipe(), Pipe()
        with its_orders, its_questions:
            pipes = its_orders.fileno(), its_questions.fileno()
            command = [sys.executable, "-m", relay_process.__name__, *map(str, pipes)]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=pipes, start_new_session=True)
        set_nice(process.pid, -ANALYZERS_LEAD)  # if allowed: a real network does not wait for a core
        threading.Thread(target=self._answer, args=(questions,), daemon=True).start()
        return process, orders

    def _answer(self, questions: Connection) -> None:
        with questions, suppress(EOFError, OSError):
            while True:
                questions.recv()
                questions.send(self._process_groups())
