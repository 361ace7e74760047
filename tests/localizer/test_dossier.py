from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import Scenario, Shape
from hopsight.localizer.boundaries import Path, Symptom
from hopsight.localizer.dossier import Dossier
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.verdict import Thresholds, decide
from hopsight.messages import Break, Trail
from hopsight.plan import Flow
from hopsight.topology.load import build_fabric

SHAPE = Shape(
    pods=2, tors_per_pod=2, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=(1, 1), mirror_egress=False
)
FABRIC, SENT, AT_THE_SPINE = build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE))), 2000, 2
TOR = FABRIC.first_tor
LEAF = FABRIC.above[TOR][0]
SPINE, OTHER_SPINE = FABRIC.above[LEAF]


def lose_on_the_way_to_the_leaf(dossier: Dossier, spine: int, drops: int, now: float, leaf: int = LEAF) -> None:
    down = [FABRIC.above[spine][0], spine, leaf, FABRIC.below[leaf][0]]
    switches, answered = down + down[::-1], SENT - drops
    breaks, copies = [Break(AT_THE_SPINE, 0, drops, drops, list(range(drops)))], [answered, 0] * 8
    trail = Trail(0, Flow(20000, 8, 0), 0, SENT, answered, switches, 4, copies, [answered] * 16, [0] * 16, breaks, 0, 0)
    path = Path(FABRIC, trail, lambda switch: False)
    dossier.file(path, dossier.clues_in(path, now), set(), set(), now)


def test_an_inquiry_takes_in_a_neighbour_only_once_it_could_be_blamed() -> None:
    dossier = Dossier(FABRIC, Mirrors(FABRIC))
    lose_on_the_way_to_the_leaf(dossier, SPINE, drops=1, now=0.0)
    inquiry = dossier.inquiry(Symptom.LOSS, SPINE, set(), 0.0)
    assert inquiry and set(inquiry.switch) == {SPINE}

    lose_on_the_way_to_the_leaf(dossier, OTHER_SPINE, drops=3, now=0.2)
    inquiry = dossier.inquiry(Symptom.LOSS, SPINE, set(), 0.2)
    assert inquiry and set(inquiry.switch) == {SPINE, LEAF, OTHER_SPINE}
    assert [inquiry.theory(fault).switch for fault in inquiry.explain()[1]] == [LEAF]


def test_no_spine_is_named_for_loss_that_two_bad_leaves_fit_as_well() -> None:
    dossier = Dossier(FABRIC, Mirrors(FABRIC))
    for spine in (SPINE, OTHER_SPINE, SPINE, OTHER_SPINE, SPINE, SPINE, SPINE):
        for leaf in FABRIC.below[spine]:
            lose_on_the_way_to_the_leaf(dossier, spine, drops=2, now=0.0, leaf=leaf)
    inquiry = dossier.inquiry(Symptom.LOSS, OTHER_SPINE, set(), 0.0)
    assert inquiry
    score, faults = inquiry.explain()
    assert inquiry.explain(~inquiry.about(OTHER_SPINE))[0] > score - 1
    assert not any(decide(FABRIC, inquiry, score, fault, faults, Thresholds()) for fault in faults)
