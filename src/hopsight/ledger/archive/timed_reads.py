"""A hung S3 server or mount holds a read for minutes, or for ever. It must not hold the API's readers too."""

import threading
import time
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import Future
from typing import Generic, TypeVar

from hopsight.ledger.archive.files import ArchiveUnavailable

READ_S = 4.0  # chosen: half the time after which a command turns to another api node

Name = TypeVar("Name")
Content = TypeVar("Content")


class TimedReads(Generic[Name, Content]):
    """A read that is overdue goes on by itself, and until it ends no other is begun. Thread-safe.

    The files that were last asked for are kept, and are given meanwhile too.
    """

    def __init__(self, read: Callable[[Name], Content], files_kept: int) -> None:
        self._read, self._began_at = read, dict[Future[Content], float]()
        self._kept, self._files_kept, self._lock = OrderedDict[Name, Content](), files_kept, threading.Lock()

    def __call__(self, name: Name) -> Content:
        now, answer = time.monotonic(), Future[Content]()
        with self._lock:
            is_stuck = any(now - began_at >= READ_S for began_at in self._began_at.copy().values())
            if name in self._kept:
                self._kept.move_to_end(name)
                return self._kept[name]
        if not is_stuck:
            self._began_at[answer] = now
            (reader := threading.Thread(target=self._work, args=(name, answer), daemon=True)).start()
            reader.join(READ_S)
        if not answer.done():
            raise ArchiveUnavailable(f"the archive has left a read unanswered for {READ_S:.0f} s")
        return answer.result()

    def _work(self, name: Name, answer: Future[Content]) -> None:
        try:
            data = self._read(name)
            with self._lock:
                self._kept[name] = data
                if len(self._kept) > self._files_kept:
                    self._kept.popitem(last=False)
            answer.set_result(data)
        except Exception as error:
            answer.set_exception(error)
        finally:
            del self._began_at[answer]
