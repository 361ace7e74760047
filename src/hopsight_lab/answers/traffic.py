"""What a localizer would have seen of the traffic, for a view that a test makes by hand."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from hopsight.base.records import Coverage
from hopsight.base.sightings import WENT_DOWN, WENT_UP, age_codes
from hopsight.repair.wiring import Wiring


def with_traffic(view: Coverage, wiring: Wiring, ages_s: Mapping[str, float] = {}) -> Coverage:
    """Each link and port has just carried some, unless a notice says that it passes nothing or `ages_s` names it."""
    switches, links = len(wiring.fabric), len(wiring.lower)
    by_part = np.zeros(switches + links + len(wiring.fabric.nic_host))
    for notice in (notice for notice in view.notices if notice.kind != "last_hop_loss"):
        for end in filter(None, (notice.peer, *notice.ports.values())):
            by_part[wiring.positions(wiring.place(notice.switch, end))] = np.inf
    for parts, age_s in ages_s.items():
        by_part[[at for place in wiring.named([parts]) for at in wiring.positions(place)]] = age_s
    of_switches, of_links, of_ports = np.split(by_part, [switches, switches + links])
    of_links += of_switches[wiring.lower] + of_switches[wiring.upper]
    of_ports += of_switches[wiring.fabric.nic_switch]
    named = {place: age_s for parts, age_s in ages_s.items() for place in wiring.named([parts])}
    named |= {wiring.place(notice.switch, notice.peer): np.inf for notice in view.notices if notice.peer}
    sideways = [named.get(place, 0) for place in wiring.side_places] + of_switches[wiring.sideways[0]].sum(axis=0)
    of_links = np.append(of_links, sideways)
    return replace(
        view,
        link_sightings=wiring.link_rows.packed(age_codes(of_links) | (WENT_DOWN | WENT_UP) * (of_links < np.inf)),
        port_sightings=wiring.port_rows.packed(age_codes(of_ports)),
    )
