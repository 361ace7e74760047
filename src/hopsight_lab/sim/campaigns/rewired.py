"""Faults and routine work on fabrics with bundles, bonded servers, empty racks, or probers in racks."""

from collections.abc import Callable
from random import Random

from hopsight.topology.schema import TopologyFile
from hopsight_lab.checks.limits import RESOLVE_S
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import SwitchFault
from hopsight_lab.sim.campaigns import due, routine, wirings
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import moment
from hopsight_lab.sim.campaigns.faults import draw_due

SHAPES = {
    **{"plain": 3, "min_bytes": 1, "burst_ms": 1, "blackhole": 1, "corruption": 1, "switch_down": 2},
    **{"link": 4, "peer+min_bytes": 3, "peer+blackhole": 1},
}
# No policers: what they hide is for `production` to count, and would bury what the wiring does.
ROUTINE = [routine.hosts_off, routine.links_shut, routine.switch_away, routine.surges, routine.light_congestion]
SHORT_RUN_S, LONG_RUN_S = 26, RESOLVE_S - 6  # in the long one there is time for a false all-clear
TRIES = 60


def bundles(random: Random) -> Draft:
    return with_faults(_rewired(random, wirings.bundle_links))


def bonds(random: Random) -> Draft:
    """Bonded servers. In half of the scenarios one ToR of a pair is switched off, and its partner then fails."""
    draft = _rewired(random, wirings.bond_servers)
    if random.random() < 0.5:
        off, partners = random.choice(sorted(_wiring(draft).partners.items()))
        when = {"at": moment(random, 3, 12), "for": 13}
        fault = draw_due(draft, min(partners - {off}), random.choice(["switch_down", "plain"]), when, loud=True)
        if fault and draft.place(fault):
            draft.reserve({"at": moment(random, 0, 3), "kind": "switch_off", "switch": off})
    return with_faults(draft)


def empty_racks(random: Random) -> Draft:
    return with_faults(_rewired(random, wirings.empty_racks))


def racked_probers(random: Random) -> Draft:
    return with_faults(_rewired(random, wirings.rack_probers, pods=4))


def _rewired(random: Random, rewire: Callable[[TopologyFile, Random], None], pods: int = 2) -> Draft:
    duration = random.choice([SHORT_RUN_S, LONG_RUN_S])
    draft = Draft(random, duration, pods=pods, tors_per_pod=random.choice([3, 4]), nics_per_host=1, spine_chips=1)
    rewire(topology := topology_of(draft.scenario("draft")), random)
    draft.set_fabric(FabricFile(wiring=topology))
    routine.add_routine(draft, ROUTINE)
    if random.random() < 0.5:
        routine.prober_fails(draft)
    return draft


def with_faults(draft: Draft) -> Draft:
    random = draft.random
    for _ in range(TRIES):
        at, [shape] = moment(random, 1, 4), random.choices(list(SHAPES), list(SHAPES.values()))
        when = {"at": at, "for": random.choice([21, round(draft.duration - at, 2)])}
        fault = draw_due(draft, random.choice(draft.layout.switches), shape, when, loud=random.random() < 0.7)
        if fault and (fitted := _fitted(fault, _wiring(draft), random)):
            draft.place(fitted)
    return draft


def _fitted(fault: SwitchFault, wiring: FabricFile, random: Random) -> SwitchFault | None:
    """The fault as this wiring can have it, if at all. One on a bundle is mostly on a single member."""
    if fault.switch in wiring.empty_racks and due.at_host_ports(fault):
        return None
    if wiring.is_hostless(fault.switch) and due.looks_like_shut_links(fault):
        return fault.model_copy(update={"expect": "either" if fault.peer else "not_healthy"})
    if fault.peer and wiring.is_hostless(fault.peer) and due.looks_like_shut_links(fault):
        return fault.model_copy(update={"expect": "either"})
    if fault.peer and (members := wiring.members(fault.switch, fault.peer)) > 1 and random.random() < 0.8:
        return fault.model_copy(update={"member": random.randrange(members), "rate": min(1.0, fault.rate * members)})
    return fault


def _wiring(draft: Draft) -> FabricFile:
    assert isinstance(draft.fabric, FabricFile)
    return draft.fabric
