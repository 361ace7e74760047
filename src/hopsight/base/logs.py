"""How a node's process logs, and how it ends."""

import logging
import signal
import sys


def prepare_process(node: str) -> None:
    """Logs go to stderr, one line each. SIGTERM and SIGINT raise SystemExit, so that `finally` blocks run."""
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
        logger_factory=structlog.WriteLoggerFactory(sys.stderr),
        cache_logger_on_first_use=True,
    )
    for stop in (signal.SIGTERM, signal.SIGINT):
        signal.signal(stop, lambda *_: sys.exit(0))
