"""What the localizers saw during a verification, which its own probes cannot show. No I/O."""

from typing import NamedTuple

import numpy as np

from hopsight.api.coverage import Picture
from hopsight.api.repair.absences import SHUT
from hopsight.api.repair.happenings import OUT_OF_SIGHT, faulty_places
from hopsight.api.repair.recorder import Seen
from hopsight.api.repair.wiring import Wiring
from hopsight.api.wording import listed
from hopsight.base.records import Reason
from hopsight.base.repairs import Verification
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.repairs.happening import Happening, seconds_within
from hopsight.ledger.repairs.stretch import REWIRED

CLEAN_S = 5.0  # derived: an alert's own probes meet its fault about once a second
# As a rack changes probers it is `not_probed` for a moment, in which the localizers forget nothing of its links.
_BLINDING = REWIRED | np.uint64(sum(1 << reason for reason in OUT_OF_SIGHT if reason != Reason.not_probed))


class Doubts(NamedTuple):
    void: str | None  # why it can neither pass nor fail
    unproved: list[str]  # why it cannot pass
    is_alerted: bool  # the part, or a switch at its end


def matters(happening: Happening) -> bool:
    return happening.kind in (*SHUT, "decap_limited")


def doubts_about(
    asked: Verification, wiring: Wiring, seen: Seen, picture: Picture, alerts: AlertState, until: float
) -> Doubts:
    """A link that is shut either drops a pinned probe or sends it round, and only the mirror copies can tell."""
    names, numbers = {asked.part, *(leg.name for leg in asked.legs)}, wiring.fabric.number
    ends = {end for leg in asked.legs if leg.kind == "link" for end in (leg.switch, leg.peer)}
    void, unproved = None, []
    for notice in seen.happenings.values():
        place = wiring.place(*notice.places[0][:2])
        if notice.kind in SHUT and str(place) in names | ends:
            void = f"{place} is or was shut. Bring it up, and ask again"
        elif notice.kind not in SHUT and place.switch in ends:
            void = f"{place} does not end IP-in-IP, so no probe can be pinned to its links"
    is_dark = (seen.switches["reasons"] & _BLINDING != 0) | np.isin(picture.reasons, OUT_OF_SIGHT)
    if ends and seconds_within(seen.recorded, asked.at, until) < asked.seconds:
        unproved.append("hopsight was blind for a part of the time, so nothing shows that its links were up")
    elif dark := sorted(end for end in ends if end not in numbers or is_dark[numbers[end]]):
        unproved.append(f"{listed(dark)} was unobserved, so nothing shows that the probes did not go round the link")
    named = {switch: {*map(str, faulty_places(alerts.last[switch].claim, wiring))} for switch in alerts.open}
    if lossy := sorted(name for name in named if named[name] & names and picture.clean_s.get(name, 0) < CLEAN_S):
        unproved.append(f"the probes that follow the alert on {listed(lossy)} do not show that its loss has ended")
    return Doubts(void, unproved, any(places & (names | ends) for places in named.values()))
