"""The faults that the localizer has found already, and which leads they account for."""

from collections.abc import Iterable

from hopsight.messages import KILLING_SHARE, LOUD_SHARE
from hopsight.topology.fabric import Fabric


class KnownFaults:
    def __init__(self, fabric: Fabric, shares: Iterable[tuple[int, float]] = ()) -> None:
        self._fabric, share_of = fabric, dict(shares)
        self.losing = set(share_of)
        self._killing = [switch for switch, share in share_of.items() if share >= KILLING_SHARE]
        self.loud = [switch for switch, share in share_of.items() if share >= LOUD_SHARE]

    def explains_loss(self, path: list[int]) -> bool:
        """Also where a known fault fits a gap in the path, as one at a switch with no mirror always does."""
        gaps = (at for at, switch in enumerate(path) if switch < 0)
        return not self.losing.isdisjoint(path) or any(self._fits_gap(path, at) for at in gaps)

    def _fits_gap(self, path: list[int], at: int) -> bool:
        above, down = self._fabric.above, 1 if at < self._fabric.levels else -1
        lower, upper = path[at + down], path[at - down] if 0 <= at - down < len(path) else -1
        fitting = self.losing.intersection(above[lower]) if lower >= 0 else ()
        return any(upper < 0 or upper in above[switch] for switch in fitting)

    def explains_death(self, path: list[int], tor: int | None) -> bool:
        """A flow that loses every probe is put down only to a fault that does so, and only where the flow ended.
        The `path` of a flow to a host is -1 beyond its last copy. A tour has no `tor`, and may have ended anywhere."""
        if tor is None or not path:
            return any(switch in path for switch in self._killing)
        last = max((at for at, switch in enumerate(path) if switch >= 0), default=-1)
        return any(
            (last >= 0 and switch == path[last]) or self._could_be_next(switch, path, last, tor)
            for switch in self._killing
        )

    def _could_be_next(self, switch: int, path: list[int], last: int, tor: int) -> bool:
        fabric = self._fabric
        if last >= fabric.levels:
            return switch in fabric.above[path[last]]
        follows = fabric.level[switch] == 0 if last < 0 else path[last] in fabric.above[switch]
        return follows and self._leads_to(switch, tor)

    def _leads_to(self, upper: int, lower: int) -> bool:
        fabric = self._fabric
        if fabric.level[upper] >= fabric.level[lower]:
            return upper == lower
        return any(self._leads_to(upper, between) for between in fabric.above[lower])
