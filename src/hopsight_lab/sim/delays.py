"""An api node's reading of the probers' delay reports, in virtual time."""

from hopsight.ledger.repairs.happening import Happening
from hopsight.plan.site import Site
from hopsight.repair.delays import Delays
from hopsight.repair.happenings import of_notices
from hopsight.repair.keeper import DELAYS_S
from hopsight.repair.slow_racks import SlowRacks
from hopsight.status.coverage import Picture
from hopsight_lab.sim.ledger import MemoryLedger


class DelayReader:
    def __init__(self, site: Site, ledger: MemoryLedger) -> None:
        self._delays, self._ledger, self._read_at = Delays.of(site.probing, site.fabric), ledger, 0.0
        self._slow_racks = SlowRacks(self._delays.classes)

    def happenings(self, picture: Picture, now: float) -> list[Happening]:
        if now >= self._read_at + DELAYS_S:
            self._delays.take(self._ledger.delays, now)
            self._read_at = now
        notices = of_notices((notice for notice in picture.notices if notice.kind == "slow_replies"), now, now)
        return [*self._delays.happenings(picture, notices, self._slow_racks, [now, now], now)]
