"""How a node's process logs, and how it ends."""

import logging
import os
import signal
import sys
import threading
from contextlib import suppress
from typing import NoReturn, TextIO, cast


class _LossyStderr:
    """Drops a line that cannot be written. A node must go on, and page, when the disk under its log is full."""

    def write(self, line: str) -> None:
        with suppress(OSError):
            sys.stderr.write(line)

    def flush(self) -> None:
        with suppress(OSError):
            sys.stderr.flush()


def prepare_process(node: str) -> None:
    """Sets up a node's logs and signals. Logs go to stderr, one line each. SIGTERM and SIGINT raise SystemExit, so that
    `finally` blocks run. An exception that ends any thread ends the process."""
    import structlog

    structlog.configure(
        processors=[
            lambda _logger, _level, event: {"node": node, **event},
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            structlog.processors.format_exc_info,
            structlog.processors.LogfmtRenderer(key_order=["timestamp", "level", "node", "event"]),
        ],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=structlog.WriteLoggerFactory(cast(TextIO, _LossyStderr())),
        cache_logger_on_first_use=True,
    )
    for stop in (signal.SIGTERM, signal.SIGINT):
        signal.signal(stop, lambda *_: sys.exit(0))
    threading.excepthook = _end_for_thread


def _end_for_thread(failed: threading.ExceptHookArgs) -> None:
    if threading.main_thread().is_alive():  # or the process is ending already, which is why the thread has failed
        end_process(failed.thread.name if failed.thread else "", failed.exc_value)


def end_process(part: str, error: BaseException | None) -> NoReturn:
    """Ends a node whose thread or task has failed. Without that part it would seem to work, and not do so.

    It ends at once, since the main thread may be waiting for that part. Every role may be killed at any moment.
    """
    import structlog

    try:
        structlog.get_logger().critical("a part of this node has failed, so the node ends", part=part, exc_info=error)
    finally:
        os._exit(1)
