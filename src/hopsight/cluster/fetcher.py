"""Fetches versions of the topology and prepares them on a thread of its own, since at full size that takes seconds."""

import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import structlog

from hopsight.cluster.versions import Version
from hopsight.ledger.client import LedgerUnavailable
from hopsight.topology.fabric import Fabric

RETRY_S, AFTER_ERROR_S = 0.5, 5.0
UNCLAIMED_S = 60.0  # chosen: a version that nobody has asked for again in so long is no longer needed

log = structlog.get_logger()


class Fetcher:
    def __init__(self, read: Callable[[int], Fabric | None], build: Callable[[Fabric], Version | None]) -> None:
        """`read` may raise LedgerUnavailable. `build` gives None for one that this node cannot take in."""
        self._read, self._build, self._thread = read, build, ThreadPoolExecutor(1, "topology-fetcher")
        self._asked: dict[int, tuple[Future[Version | None], float]] = {}

    def __call__(self, fingerprint: int) -> Version | None:
        """Starts to fetch that version, and returns it once it is ready; None until then."""
        now = time.monotonic()
        self._asked = {each: asked for each, asked in self._asked.items() if now - asked[1] < UNCLAIMED_S}
        known = self._asked.pop(fingerprint, None)
        future = known[0] if known else self._thread.submit(self._fetch, fingerprint)
        if future.done():
            return future.result()
        self._asked[fingerprint] = future, now
        return None

    def _fetch(self, fingerprint: int) -> Version | None:
        began, why = time.monotonic(), "the ledger does not have it"
        try:
            if fabric := self._read(fingerprint):
                why = "this node must start over for it"
                if version := self._build(fabric):
                    log.info("prepared a topology", fingerprint=fingerprint, seconds=round(time.monotonic() - began, 2))
                    return version
        except LedgerUnavailable as error:
            why = str(error)
        except Exception:  # every node would meet it, so it must end none
            log.exception("keeping the old topology", fingerprint=fingerprint)
            time.sleep(AFTER_ERROR_S)
            return None
        log.warning("cannot fetch a topology", fingerprint=fingerprint, reason=why)
        time.sleep(RETRY_S)
        return None
