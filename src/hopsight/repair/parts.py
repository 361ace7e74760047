"""What is known of each switch, link and host port: seen to carry traffic, seen to be out, or neither. No I/O.

Neither is the default. Each reader takes its worse meaning: such a part is no path to rely on, and may be in use.
No probe shows which member of a bundle or a bond it took, so a member is always unknown. See journal/known-parts.md.
"""

from functools import cached_property

import numpy as np

from hopsight.base.records import STORED_UNREACHABLE, Reason
from hopsight.base.sightings import STOPPED, UNCOPIED, WENT_DOWN, WENT_UP, age_in, ages_of
from hopsight.ledger.alerts.state import AlertState
from hopsight.repair.happenings import OUT_OF_SIGHT
from hopsight.repair.wiring import Place, Wiring
from hopsight.status.coverage import Picture

SHUT = "link_shut", "unreachable", STORED_UNREACHABLE  # the kinds of notice that say that a part passes no probe
LATELY_S = 12.0  # derived: the census crosses a link of a large fleet twice a second, and under a budget a port in 4 s
QUIET_S = 2.0  # derived: under the 3 s of silence before any notice of an absence. Traffic since then refutes it
SIDE_LINK_S = 3.5  # derived: a side link's loopbacks are told of twice a second, and dated 1.5 s back
RETURN_S = 4.0  # measured: a switch that is back with no mirror may read as off for so long


def shows_routing_round(wiring: Wiring, place: Place, kind: str = "link_shut") -> bool:
    """Whether a notice of that kind, about a part that passes no probe, shows that traffic avoids the part. Only probes
    that are routed to hosts tell a shut part from a dead one. They cross no side link, and nothing with no host below
    it."""
    lowest = wiring.fabric.number.get(place.peer or place.switch)
    if lowest is None or not wiring.leads_to_hosts[lowest]:
        return False
    return not place.peer or (kind == "link_shut" and wiring.link(place.switch, place.peer) is not None)


class Parts:
    """What is known of the parts. Unless it says otherwise, an array has an entry for each of `Wiring.positions`. Times
    are monotonic."""

    def __init__(self, picture: Picture, wiring: Wiring, alerts: AlertState) -> None:
        self.picture, self.wiring, self.alerts = picture, wiring, alerts
        switches, links = len(wiring.fabric), len(wiring.lower)
        self.links, self.ports = slice(switches, switches + links), slice(switches + links, None)

    def carrying(self, since: float = -np.inf, unmirrored_too: np.ndarray | bool = False) -> np.ndarray:
        """Whether routed probes that were sent lately, and since then, crossed it. A link must work both ways, and its
        lower end must be in sight, but for the ToRs that are `unmirrored_too`."""
        is_so = self.carried_at > max(since, self.picture.made_after - LATELY_S)
        is_shown = self.is_in_sight | (self._lacks_only_copies & unmirrored_too)
        is_so[self.links] &= self.passes_both_ways & is_shown[self.wiring.lower]
        return np.asarray(is_so & ~self.is_out)

    def still_out(self, since: float) -> np.ndarray:
        """Whether each part is out, by a view that would show if it had been back by then."""
        return self.is_out & (self.picture.made_after > since + RETURN_S)

    @cached_property
    def carried_at(self) -> np.ndarray:
        """When the last routed probe was sent that is seen to have crossed it. A rule or a pause voids that."""
        picture, wiring, fabric = self.picture, self.wiring, self.wiring.fabric
        of_links = np.where(picture.is_unprobed[wiring.lower], np.inf, ages_of(self._link_codes))
        of_ports = ages_of(wiring.port_rows.unpacked(picture.port_sightings))
        of_ports[picture.is_unprobed[fabric.nic_switch] | self._is_port_excluded] = np.inf
        of_switches, is_single = np.full(len(fabric), np.inf), fabric.bond_mate == np.arange(len(of_ports))
        for ends, ages_s in ((wiring.lower, of_links), (wiring.upper, of_links)):
            np.minimum.at(of_switches, ends, ages_s)
        np.minimum.at(of_switches, fabric.nic_switch[is_single], of_ports[is_single])
        of_ports = np.minimum(of_ports, of_ports[fabric.bond_mate])  # which says only that the bond answers
        return np.asarray(picture.made_after - np.concatenate([of_switches, of_links, of_ports]))

    @cached_property
    def passes_both_ways(self) -> np.ndarray:
        """For each link: whether probes of any kind have lately gone down it, and up it."""
        both = WENT_DOWN | WENT_UP
        return np.asarray((self._link_codes & both == both) & ~self.picture.is_unprobed[self.wiring.lower])

    @cached_property
    def is_in_sight(self) -> np.ndarray:
        """For each switch: whether it is probed and its mirror works, whatever its alert or maintenance."""
        return np.asarray(~np.isin(self.picture.own_reasons, OUT_OF_SIGHT) & ~self.picture.is_unprobed)

    @cached_property
    def _lacks_only_copies(self) -> np.ndarray:
        """For each switch: whether it is a ToR without a working mirror. Its hosts' replies and the copies above show
        its links."""
        is_so = np.isin(self.picture.own_reasons, (Reason.no_mirror_session, Reason.mirror_silent))
        is_so[: self.wiring.fabric.first_tor] = False
        return is_so

    @cached_property
    def stopped(self) -> set[Place]:
        """The places that pass no probe and have no alert for it. None is a path. Only those that are also `shut` are
        out of service: the others may be dead, and drop what is routed to them."""
        picture = self.picture
        said = {self.wiring.place(n.switch, n.peer) for n in picture.notices if n.kind in SHUT}
        return set(filter(self._is_still_out, said | {*map(Place, picture.off)}))

    @cached_property
    def shut(self) -> set[Place]:
        """The places that routing is seen to go round."""
        return {place for place in self.stopped if shows_routing_round(self.wiring, place)}

    @cached_property
    def moved(self) -> dict[str, str]:
        """The servers that are seen under another ToR than the topology's, each with that ToR."""
        return {n.peer: n.switch for n in self.picture.notices if n.kind == "host_moved" and n.peer}

    @cached_property
    def dead(self) -> set[Place]:
        """The switches that are seen to pass nothing."""
        claims = (self.alerts.last[switch].claim for switch in self.alerts.open)
        return set(filter(self._is_still_out, (Place(c.switch) for c in claims if c.kind == "down" and c.claims_loss)))

    @cached_property
    def is_out(self) -> np.ndarray:
        """Whether each link and port is seen to be out of service. A server that does not answer may be at work. Its
        port is out only if its ToR is seen to send it nothing."""
        wiring, fabric, is_out = self.wiring, self.wiring.fabric, np.zeros(len(self.carried_at), bool)
        is_out[[at for place in self.shut | self.dead for at in wiring.positions(place)]] = True
        # Of a switch that is off, it is only seen that its links from live switches on the probers' side are shut.
        is_off = np.isin(np.arange(len(fabric)), [fabric.number[place.switch] for place in self.shut if not place.peer])
        is_out[self.links] |= is_out[wiring.lower] & ~(is_off[wiring.lower] & is_off[wiring.upper])
        may_be_up = ~is_out[self.links]
        ends = np.append(wiring.lower[may_be_up], wiring.upper[may_be_up])
        is_out[ends[is_off[ends]]] = False
        is_watched = self.is_in_sight[fabric.nic_switch] & ~self._is_port_excluded
        is_out[self.ports] = self._said_to_be_off() & is_watched & self.is_quiet[self.ports]
        return is_out

    def links_left_below(self, switch: int) -> int:
        """How many of the switch's links to the switches below it, to its own level, or that are not probed, may be
        up."""
        links = np.flatnonzero(self.wiring.upper == switch)
        is_stopped = (age_in(self._link_codes[links]) == STOPPED) & self.is_in_sight[self.wiring.lower[links]]
        is_stopped &= Place(self.wiring.fabric.names[switch]) in self.shut
        unprobed = len(self.wiring.unprobed.neighbours_of(switch)) + self.wiring.unprobed.are_links_lost
        return int(np.count_nonzero(~self.is_out[self.links][links] & ~is_stopped)) + unprobed

    def _said_to_be_off(self) -> np.ndarray:
        """For each NIC, whether a notice says that it is off. The two of a bond have one address, so its ToR counts
        too."""
        notices, nics_with = (it for it in self.picture.notices if it.kind == "hosts_off"), self.wiring.nics_with
        is_so = np.zeros(len(self.wiring.fabric.nic_host), bool)
        is_so[[nic for each in notices for address in each.ports for nic in nics_with(each.switch, address)]] = True
        return is_so

    def _is_still_out(self, place: Place) -> bool:
        """Whether a part that was reported as out of service still is. A notice or an alert outlasts its evidence. It
        counts only while probes go on, and none gets through."""
        ends = [self.wiring.fabric.number.get(end) for end in place if end]
        is_probed = all(end is not None and not self.picture.is_unprobed[end] for end in ends)
        if is_probed and place.peer and (lower := ends[1]) is not None and not self.is_in_sight[lower]:
            # Without its copies, a switch that ends no IP-in-IP looks just as if its links were shut.
            is_probed = self.picture.own_reasons[lower] == Reason.unreachable
        if place in self.wiring.side_places:
            return is_probed and not self.sound_side_links()[self.wiring.side_places.index(place)]
        return is_probed and bool(self.is_quiet[self.wiring.positions(place)].all())

    @cached_property
    def is_quiet(self) -> np.ndarray:
        """Whether no traffic has been seen on it in the last moments, nor any that may have crossed it with no copy."""
        is_so, is_uncopied = self.carried_at < self.picture.made_after - QUIET_S, age_in(self._link_codes) == UNCOPIED
        is_so[self.links] &= ~is_uncopied
        is_so[self.wiring.upper[is_uncopied]] = False
        return np.asarray(is_so)

    @cached_property
    def _is_port_excluded(self) -> np.ndarray:
        restricted = self.picture.restricted
        return restricted.restriction.nic_limit == 0 if restricted else np.zeros(len(self.wiring.fabric.nic_host), bool)

    @cached_property
    def _link_codes(self) -> np.ndarray:
        return self._codes[: len(self.wiring.lower)]

    @cached_property
    def _codes(self) -> np.ndarray:
        return self.wiring.link_rows.unpacked(self.picture.link_sightings)

    def sound_side_links(self, since: float = -np.inf) -> np.ndarray:
        """For each side link: whether its loss is bounded, by loopbacks of which some were sent since then."""
        shown_at = self.picture.made_after - ages_of(self._codes[len(self.wiring.lower) :])
        return np.asarray((shown_at > max(since, self.picture.made_after - SIDE_LINK_S)) & self.side_links_pass)

    @cached_property
    def side_links_pass(self) -> np.ndarray:
        """For each side link: whether loopbacks have lately crossed it both ways, and both of its ends are in sight."""
        is_so = self._codes[len(self.wiring.lower) :] & WENT_UP > 0
        return np.asarray(is_so & self.is_in_sight[self.wiring.sideways[0]].all(axis=0))


_shared: list[Parts] = []


def shared_parts(picture: Picture, wiring: Wiring, alerts: AlertState) -> Parts:
    """The same object for all who ask about one picture, since at 12,000 switches its arrays take 50 ms."""
    for parts in (known := [*_shared]):
        if parts.picture is picture and parts.wiring is wiring and parts.alerts is alerts:
            return parts
    _shared[:] = [*known[-1:], parts := Parts(picture, wiring, alerts)]  # an api node has two pictures at a time
    return parts
