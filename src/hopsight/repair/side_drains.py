"""What a drain leaves of the probed links within one level, such as those between two buildings. No I/O.

Two buildings must keep the same share of the cables between them as a rack must of its paths. And any two racks that
lose a shortest way must keep one that is seen to be sound.
"""

from collections.abc import Collection, Iterable, Iterator

import numpy as np

from hopsight.base.records import Reason
from hopsight.repair.happenings import HEALTHY_ON_LINKS
from hopsight.repair.parts import Parts
from hopsight.repair.unprobed_drains import without
from hopsight.repair.wiring import Place
from hopsight.status.wording import percent


class SideDrain:
    def __init__(
        self, parts: Parts, asked: Collection[Place], absent: Iterable[Place], least: float, since: float
    ) -> None:
        self._wiring, wiring, picture = parts.wiring, parts.wiring, parts.picture
        self._unprobed, self._least, side = wiring.unprobed, least, wiring.unprobed.side_links
        self._stays, has_link = without(wiring, asked)
        self._is_taken, is_sound = ~has_link, without(wiring, {*absent}.difference(asked))[1]
        is_fit = np.isin(picture.reasons, [*HEALTHY_ON_LINKS, Reason.alert_open])
        is_fit &= np.isin(picture.own_reasons, HEALTHY_ON_LINKS)
        self._is_seen = np.zeros_like(is_sound)
        self._is_seen[: side.start] = parts.carrying(since, unmirrored_too=True)[parts.links] & is_fit[wiring.upper]
        self._is_seen[side] = parts.sound_side_links(since) & is_fit[wiring.sideways[0]].all(axis=0)
        self._is_sound = is_sound & has_link
        self._is_seen &= self._is_sound

    def _crossings(self) -> Iterator[tuple[str, int, int, int]]:
        """Yields each two buildings between which the drain takes a link: their names, and the cables that are listed,
        that stay sound, and that are seen to be. No probe shows a bundle's members, so it is seen as one cable."""
        side, (ends, cables), names = self._unprobed.side_links, self._wiring.sideways, self._unprobed.names
        pairs = np.sort(self._unprobed.buildings[ends], axis=0) if len(cables) else ends
        for one, other in np.unique(pairs[:, self._is_taken[side] & (pairs[0] != pairs[1])], axis=1).T.tolist():
            is_own = (pairs[0] == one) & (pairs[1] == other)
            kept = cables @ is_own, cables @ (is_own & self._is_sound[side]), (is_own & self._is_seen[side]).sum()
            yield f"the fabrics of {names[one]} and {names[other]}", int(kept[0]), int(kept[1]), int(kept[2])

    def danger(self) -> str | None:
        for who, listed, sound, _ in self._crossings():
            if sound < max(self._least * listed, 1):
                return (
                    f"{who} would keep {sound} sound links of the {listed} between them, under {percent(self._least)}"
                )
        return None

    def doubt(self) -> str | None:
        unprobed, wiring = self._unprobed, self._wiring
        for who, listed, _, seen in self._crossings():
            if seen < max(self._least * listed, 1):
                return f"only {seen} of the {listed} links between {who} would be left and seen to be sound"
        if not unprobed.has_side_links:
            return None
        racks = np.flatnonzero(wiring.is_edge & self._stays[: len(wiring.fabric)])
        if pair := unprobed.relying(racks, np.ones_like(self._is_seen), self._is_taken, ~self._is_seen):
            both = " and ".join(unprobed.names[switch] for switch in pair)
            return f"{both} would keep no shortest way that is seen to be sound"
        return None

    def kept(self) -> str:
        """Says how many links between buildings a safe drain leaves."""
        return "; ".join(f"{who} keep {seen} of the {of} links between them" for who, of, _, seen in self._crossings())
