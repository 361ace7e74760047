"""Faults, routine work and failing nodes on several fabrics at once, and on one that lists no hosts."""

from collections.abc import Sequence
from random import Random

from hopsight.topology.schema import TopologyFile
from hopsight_lab.checks.limits import CRITICAL_RATE
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import Machines
from hopsight_lab.sim.campaigns import routine, wirings
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.draws import log_uniform, moment
from hopsight_lab.sim.campaigns.rewired import LONG_RUN_S, ROUTINE, SHORT_RUN_S, with_faults

HALVED = {"pods": 4, "borders": 4, "spines_per_plane": 4, "leaves_per_pod": 2}
PLAIN = {"nics_per_host": 1, "spine_chips": 1}


def buildings(random: Random) -> Draft:
    """Two, joined at one level. Some of the links between them lose probes, and some are shut."""
    draft, topology = _two_fabrics(random)
    links = wirings.join_buildings(topology, random)
    _begin(draft, topology)
    for one, other in (random.sample(link, 2) for link in links):
        fields = {"switch": one, "peer": other, "at": moment(random, 1, 8), "for": 16}
        if random.random() < 0.3:
            draft.place(fields | {"kind": "link_down"})
        elif random.random() < 0.7:
            rate = random.choice([CRITICAL_RATE, CRITICAL_RATE, log_uniform(random, CRITICAL_RATE, 0.5)])
            how = {"stage": random.choice(["ingress", "egress"]), "eats_mirror": random.random() < 0.4}
            draft.place(fields | how | {"kind": "loss", "rate": rate, "queue": random.choice(["any", *draft.classes])})
    return with_faults(draft)


def back_ends(random: Random) -> Draft:
    """A front end of four levels, beside a back end of two separate planes, or of rails with no spines."""
    draft, topology = _two_fabrics(random)
    wirings.flatten_second_fabric(topology, random.choice(["leaf", "tor"]))
    _begin(draft, topology)
    return with_faults(draft)


def underlay(random: Random) -> Draft:
    draft = Draft(random, random.choice([SHORT_RUN_S, LONG_RUN_S]), pods=2, tors_per_pod=random.choice([3, 4]), **PLAIN)
    wirings.remove_all_hosts(topology := topology_of(draft.scenario("draft")))
    draft.machines = Machines(probers=2, analyzers=2)
    _begin(draft, topology, [routine.links_shut, routine.switch_away])
    return with_faults(draft)


def _two_fabrics(random: Random) -> tuple[Draft, TopologyFile]:
    """Two fabrics, each with one prober or two."""
    draft = Draft(random, random.choice([SHORT_RUN_S, LONG_RUN_S]), tors_per_pod=2, **HALVED, **PLAIN)
    draft.machines = Machines(probers=random.choice([2, 2, 4]), analyzers=2)
    wirings.split_in_two(topology := topology_of(draft.scenario("draft")))
    draft.shape = draft.shape.model_copy(update={"borders": 2, "spines_per_plane": 2})  # what is due goes by uplinks
    return draft, topology


def _begin(draft: Draft, topology: TopologyFile, work: Sequence[routine.Routine] = ROUTINE) -> None:
    draft.set_fabric(FabricFile(wiring=topology))
    routine.add_routine(draft, work)
    nodes = [name for name in draft.machines.names() if name.startswith(("prober", "analyzer"))]
    if draft.random.random() < 0.7:
        failure = {"kind": draft.random.choice(["kill", "pause"]), "process": draft.random.choice(nodes)}
        draft.add(draft.span(3, 20) | failure)
