"""Which records of maintenance a request ends. A part keeps its record while it is out of the topology. No I/O."""

from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress

from hopsight.base.repairs import Work
from hopsight.repair.patterns import NAME_STEPS, Matcher, split_term
from hopsight.repair.wiring import NotFound, Place, Wiring, by_its_host


def named_to_end(terms: Iterable[str], wiring: Wiring, recorded: Collection[Place]) -> set[Place]:
    """Raises NotFound for a term that names nothing in the topology, and none of the `recorded`."""
    by_name, matcher = {str(place): place for place in recorded}, Matcher(len(wiring.fabric.nic_host))
    by_ends: dict[str, dict[str, Place]] = {}  # a link is there from either end
    for place in recorded:
        by_ends.setdefault(place.switch, {})[place.peer or ""] = place
        if place.peer:
            by_ends.setdefault(place.peer, {})[place.switch] = place
    places, present = set[Place](), []
    for term in dict.fromkeys(terms):
        if term in by_name:
            places.add(by_name[term])
        elif found := _among(by_ends, term, matcher):
            places |= found
            with suppress(NotFound):
                places.update(wiring.named([term], matcher))
        else:
            present.append(term)
    return places.union(wiring.named(present, matcher))


def left_of_hosts(
    ended: set[Place], wiring: Wiring, in_force: Mapping[tuple[str, str | None], Work]
) -> dict[Place, list[Work]]:
    """Each record for all of a host's ports, of which only some are `ended`, and the records that take its place."""
    left = {}
    for host in {*map(by_its_host, ended)} - ended:
        if host in in_force and not ended.isdisjoint(ports := wiring.ports_in(host)):
            whole, others = in_force[host], (port for port in ports if port not in ended)
            outlasted = (port for port in others if _end_of(in_force.get(port, whole)) <= _end_of(whole))
            left[host] = [whole.model_copy(update={"peer": port.peer}) for port in outlasted]
    return left


def _end_of(work: Work) -> float:
    return work.at + work.for_s


def _among(by_ends: dict[str, dict[str, Place]], term: str, matcher: Matcher) -> set[Place]:
    near, far = split_term(term, by_ends)
    ends = [by_ends[name] for name in matcher.matching(near, by_ends, is_whole=False)]
    matcher.spend(NAME_STEPS * sum(map(len, ends)))
    peers = {peer for own in ends for peer in own if peer}
    wanted = {""} if far is None else set(matcher.matching(far, peers, is_whole=False))
    return {place for own in ends for peer, place in own.items() if peer in wanted}
