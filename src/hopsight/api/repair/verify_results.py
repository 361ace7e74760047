"""Gives each verification its result once its time is over."""

import time
from typing import TYPE_CHECKING

from hopsight.api.repair import verify_doubts, verify_verdict
from hopsight.api.tracker import Tracker
from hopsight.ledger import codec
from hopsight.ledger.etcd.calls import Etcd
from hopsight.ledger.repairs import verifications

if TYPE_CHECKING:
    from hopsight.api.repair.keeper import RepairKeeper

LAST_COUNTS_S = 3.5  # derived: a prober hears of a verification, waits for its last replies, and tells of them


class VerifyResults:
    def __init__(self, etcd: Etcd, tracker: Tracker, keeper: "RepairKeeper") -> None:
        self._etcd, self._tracker, self._keeper = etcd, tracker, keeper

    def conclude(self) -> None:
        keeper = self._keeper
        for due in verifications.under_way(self._etcd)[0]:
            if time.time() > due.at + due.seconds + LAST_COUNTS_S:
                tables, picture = verifications.read(self._etcd, due.id)[1], self._tracker.picture()
                wiring, now = keeper.wiring(picture.fabric), keeper.note()
                ends = {end for leg in due.legs for end in (leg.switch, leg.peer)}
                seen = keeper.seen_in(wiring, ends, (due.at, now), verify_doubts.matters)
                doubts = verify_doubts.doubts_about(due, wiring, seen, picture, self._tracker.alerts, now)
                report = verify_verdict.judge(due, tables, keeper.delays.classes, doubts)
                verifications.conclude(self._etcd, due.id, codec.encode_model(report))
