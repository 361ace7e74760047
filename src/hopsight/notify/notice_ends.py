"""What must be seen before the lack of a notice means that its trouble is over. No I/O."""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from hopsight.base.records import Reason
from hopsight.repair.host_notices import PORT_TROUBLE, SILENCES
from hopsight.repair.parts import SHUT, Parts
from hopsight.repair.wiring import Place

OF_PORTS = *SILENCES, *PORT_TROUBLE


class Subject(NamedTuple):
    """The labels that tell one warning from another."""

    kind: str
    switch: str = ""
    peer: str = ""
    host: str = ""
    racks_of: str = ""  # a pod


class Sight:
    """What one picture shows of the places that notices named."""

    def __init__(self, parts: Parts) -> None:
        self._parts, self._picture, self._fabric = parts, parts.picture, parts.picture.fabric

    def shows_end_of(self, subject: Subject, places: Sequence[Place] = ()) -> bool:
        """`places` are those that its notice last named, if this node has seen it."""
        if self._picture.blind:
            return False
        if subject.switch in self._fabric.prober_names:
            return subject.switch in self._picture.nodes and not self._picture.unwatched_cells
        return all(self._is_clear(subject.kind, place) for place in places or self._places_of(subject))

    def _is_clear(self, kind: str, place: Place) -> bool:
        """Whether the place's switches are in sight. If it was said to carry nothing, it does so again. What has left
        the topology has nothing more to show."""
        if place.switch not in self._fabric.number:
            return True
        ends = [self._fabric.number[end] for end in place if end in self._fabric.number]
        if not self._is_watched[ends].all():
            return False
        if kind == "last_hop_loss" and not self._picture.are_ports_measured(ends[0]):
            return False
        if kind not in (*SHUT, *OF_PORTS) or Reason.no_mirror_session in self._picture.own_reasons[ends]:
            return True  # without a mirror, no traffic is ever seen there
        return bool(self._is_accounted_for[self._parts.wiring.positions(place)].all())

    def _places_of(self, subject: Subject) -> list[Place]:
        """All the places that a subject's notice may have named."""
        fabric = self._fabric
        if subject.racks_of:
            tors = [tor for tor in range(fabric.first_tor, len(fabric)) if fabric.pods[tor] == subject.racks_of]
        elif subject.kind in OF_PORTS and not subject.host and subject.switch in fabric.number:
            tors = [fabric.number[subject.switch]]
        else:
            return [Place(subject.switch, subject.peer or subject.host or None)]
        nics = [nic for tor in tors for nic in self._parts.wiring.nics_under(tor)] if subject.kind in OF_PORTS else []
        ports = (Place(fabric.names[fabric.nic_switch[nic]], fabric.nic_host[nic]) for nic in nics)
        return [*(Place(fabric.names[tor]) for tor in tors), *ports]

    @cached_property
    def _is_watched(self) -> np.ndarray:
        """For each switch, whether it is watched. One that has no mirror session is seen as well as when it got its
        notice."""
        has_no_mirror = (self._picture.own_reasons == Reason.no_mirror_session) & ~self._picture.is_unprobed
        return np.asarray(self._parts.is_in_sight | has_no_mirror)

    @cached_property
    def _is_accounted_for(self) -> np.ndarray:
        """For each part: whether it carries traffic, or another notice now says what is wrong with it."""
        is_so, of_ports = self._parts.carrying(), (n for n in self._picture.notices if n.kind in OF_PORTS)
        places = (Place(notice.switch, host) for notice in of_ports for host in notice.ports.values())
        is_so[[at for place in places for at in self._parts.wiring.positions(place)]] = True
        return is_so
