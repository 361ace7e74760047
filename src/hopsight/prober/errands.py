"""A prober's calls on the ledger besides its batches: verifications, its round trips, and the room that is left."""

import secrets
from functools import partial

from hopsight.base.repairs import Verification
from hopsight.cluster.messages import LedgerClient
from hopsight.prober.prober import Prober
from hopsight.prober.tuning import DELAY_REPORT_S, VERIFY_POLL_S


class Errands:
    """Give it a ledger client of its own, so that no batch waits behind its calls."""

    def __init__(self, name: str, ledger_client: LedgerClient) -> None:
        self._name, self._sender, self._ledger_client = name, f"{name}/{secrets.token_hex(4)}", ledger_client
        self._now = self._asked_at = self._reported_at = 0.0
        self._is_asking = False

    def tick(self, prober: Prober, now: float) -> None:
        self._now = now
        if self._is_asking or now < self._asked_at + VERIFY_POLL_S:
            return
        if now >= self._reported_at + DELAY_REPORT_S and (report := prober.delay_report(self._reported_at)):
            self._ledger_client.ask("publish_delays", self._name, report, then=lambda _: None)
            self._reported_at = now
        elif report := prober.delay_news(now):
            self._ledger_client.ask("publish_delays", self._name, report, then=lambda _: None)
        self._ledger_client.ask("is_short_of_room", then=partial(_take_room, prober))
        self._asked_at, self._is_asking, counts = now, True, prober.verifier.counts()
        self._ledger_client.ask("exchange_verifications", self._sender, counts, then=partial(self._follow, prober))

    def _follow(self, prober: Prober, wanted: list[Verification] | Exception) -> None:
        self._is_asking = False
        if not isinstance(wanted, Exception):
            prober.verifier.follow(wanted, self._now)


def _take_room(prober: Prober, is_short: bool | Exception) -> None:
    if isinstance(is_short, bool):
        prober.is_sparing = is_short
