"""Gives each verification its result once its time is over. That is timed here, since clocks may differ."""

import math
import time
from typing import TYPE_CHECKING, NamedTuple

from hopsight.base.repairs import Verification
from hopsight.ledger import codec
from hopsight.ledger.etcd.calls import Etcd
from hopsight.ledger.repairs import verifications
from hopsight.repair import verify_doubts, verify_verdict
from hopsight.repair.gnmi.cables import CableWatch, judged_with
from hopsight.repair.gnmi.views import Source
from hopsight.status.tracker import Tracker

if TYPE_CHECKING:
    from hopsight.repair.keeper import RepairKeeper

LAST_COUNTS_S = 3.5  # derived: a prober hears of a verification, waits for its last replies, and tells of them
WITNESS_S = 3.0  # chosen: a node that looked so shortly before a verification began knows when that was


class Start(NamedTuple):
    noticed_at: float  # by the monotonic clock
    is_witnessed: bool


class VerifyResults:
    def __init__(self, etcd: Etcd, tracker: Tracker, keeper: "RepairKeeper", gnmi: Source | None = None) -> None:
        self._etcd, self._tracker, self._keeper, self._gnmi = etcd, tracker, keeper, gnmi
        self._starts: dict[str, Start] = {}
        self._cables: dict[str, CableWatch] = {}
        self._looked_at = -math.inf

    def conclude(self) -> None:
        """Judges the verifications that have ended. The first result stands, so a node that missed the start leaves
        time for one that saw it."""
        asked_at, running, now = time.monotonic(), verifications.under_way(self._etcd)[0], time.monotonic()
        new, self._looked_at = Start(now, now - self._looked_at < WITNESS_S), asked_at
        self._starts = {each.id: self._starts.get(each.id, new) for each in running}
        self._cables = {name: watch for name, watch in self._cables.items() if name in self._starts}
        for each in running:
            noticed_at, is_witnessed = self._starts[each.id]
            if self._gnmi:
                if each.id not in self._cables:
                    self._cables[each.id] = CableWatch(each, self._keeper.wiring(self._tracker.fabric), noticed_at)
                self._cables[each.id].look(self._gnmi)
            if (age_s := time.monotonic() - noticed_at) > each.seconds + LAST_COUNTS_S + WITNESS_S * (not is_witnessed):
                began_at = min(time.time() - age_s, math.inf if is_witnessed else each.at)
                self._judge(each, began_at)

    def _judge(self, due: Verification, began_at: float) -> None:
        """Judges one verification, and stores its result. `began_at` is by this node's clock, as its timeline is."""
        keeper, tables, picture = self._keeper, verifications.read(self._etcd, due.id)[1], self._tracker.picture()
        wiring, ends = keeper.wiring(picture.fabric), {end for leg in due.legs for end in (leg.switch, leg.peer)}
        until = min(keeper.note(), began_at + due.seconds + LAST_COUNTS_S + WITNESS_S)
        seen = keeper.seen_in(wiring, ends, (began_at, until), verify_doubts.matters)
        here = due.model_copy(update={"at": began_at})
        doubts = verify_doubts.doubts_about(here, wiring, seen, picture, self._tracker.alerts, until)
        if watch := self._cables.get(due.id):
            due, doubts = judged_with(watch, due, doubts, picture)
        report = verify_verdict.judge(due, tables, keeper.delays.classes, doubts)
        verifications.conclude(self._etcd, due.id, codec.encode_model(report))
