"""Loss between a pod's two leaves and its four ToRs, where a drop always fits both ends of its link."""

from hopsight.config import Probing, Promise
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import Scenario, Shape
from hopsight.localizer.boundaries import Path, Symptom
from hopsight.localizer.coverage import Surveyor
from hopsight.localizer.detective import Detective
from hopsight.localizer.dossier import MOST_CLUES
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.verdict import Thresholds
from hopsight.messages import Break, Trail
from hopsight.plan import Flow
from hopsight.site import Site
from hopsight.topology.load import build_fabric

SHAPE = Shape(
    pods=2, tors_per_pod=4, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=(1, 1), mirror_egress=False
)
FABRIC, SENT, AT_THE_LEAF = build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE))), 2000, 4
LEAF, TWIN = FABRIC.above[FABRIC.first_tor]
TORS = FABRIC.below[LEAF]


class Pod:
    def __init__(self) -> None:
        mirrors, self.named, self.now = Mirrors(FABRIC), set[int](), 0.0
        surveyor = Surveyor(Site.of(FABRIC, Promise(), Probing(), b"test"), mirrors)
        self.detective = Detective(
            FABRIC, mirrors, surveyor, lambda *_: None, lambda found, *_: self.named.add(found.switch), Thresholds()
        )

    def send(self, drops: dict[int, list[int | None]], rounds: int = 1) -> None:
        """For each leaf, what a burst down to each of its ToRs loses on that link; None where none is sent."""
        for _ in range(rounds):
            self.now += 0.05
            links = [(leaf, *each) for leaf, row in drops.items() for each in zip(TORS, row, strict=True)]
            self.detective.read([burst(leaf, tor, lost) for leaf, tor, lost in links if lost is not None], self.now)

    def weigh(self) -> set[int]:
        while self.detective.work(self.now):
            pass
        return self.named


def burst(leaf: int, tor: int, drops: int) -> Trail:
    spine = FABRIC.above[leaf][0]
    way = [FABRIC.above[spine][0], spine, leaf, tor, leaf, spine, FABRIC.above[spine][0]]
    answered, breaks = SENT - drops, [Break(AT_THE_LEAF, 0, drops, drops, list(range(drops)))] * (drops > 0)
    flow, copies = Flow(20000, 8, -1, tuple(way)), [answered, 0] * 7
    return Trail(0, flow, leaf + 1, SENT, answered, way, 7, copies, [answered] * 14, [0] * 14, breaks, 0, 0)


def test_a_leaf_is_not_named_for_three_of_its_tors_until_they_are_clean_by_another_way() -> None:
    pod = Pod()
    pod.send({LEAF: [2, 2, 2, None]}, rounds=3)
    assert not pod.weigh()
    pod.send({LEAF: [2, 2, 2, None], TWIN: [0, 0, 0, None]}, rounds=2)
    assert pod.weigh() == {LEAF}


def test_three_bad_tors_are_named_and_not_their_two_leaves() -> None:
    pod = Pod()
    pod.send({LEAF: [2, 2, 2, None], TWIN: [2, 2, 2, None]}, rounds=3)
    assert not pod.weigh()
    pod.send({LEAF: [2, 2, 2, 0], TWIN: [2, 2, 2, 0]}, rounds=8)
    assert pod.weigh() == set(TORS[:3])


def test_both_leaves_are_named_once_every_tor_has_had_loss() -> None:
    pod = Pod()
    pod.send({LEAF: [2, 2, 2, 2], TWIN: [2, 2, 2, 2]}, rounds=3)
    assert pod.weigh() == {LEAF, TWIN}


def test_naming_one_leaf_does_not_clear_the_tors_below_it() -> None:
    pod = Pod()
    pod.send({LEAF: [2, 2, None, None], TWIN: [5, 5, 3, 3]}, rounds=8)
    assert TWIN in pod.weigh()
    pod.send({LEAF: [2, 2, None, None]})
    assert LEAF not in pod.weigh()


def test_crossings_do_not_count_where_their_clues_have_been_pushed_out() -> None:
    pod = Pod()
    pod.send({LEAF: [2, 2, 2, None], TWIN: [2, 2, 2, None]})
    pod.send({TWIN: [2, 2, 2, None]}, rounds=MOST_CLUES)
    pod.send({LEAF: [2, 2, 2, None], TWIN: [2, 2, 2, None]})
    inquiry = pod.detective.dossier.inquiry(Symptom.LOSS, LEAF, [], pod.now)
    assert inquiry
    crossed = inquiry.exposures[inquiry.port_to(TWIN, TORS[0]), 0].min()
    assert crossed <= SENT * (1 + sum(clue.likely == {TWIN, TORS[0]} for clue in inquiry.clues))


def test_clean_probes_clear_no_tor_once_the_loss_has_stopped() -> None:
    pod = Pod()
    pod.send({LEAF: [2, 2, 2, None]}, rounds=3)
    assert not pod.weigh()
    pod.send({LEAF: [0, 0, 0, None], TWIN: [0, 0, 0, None]}, rounds=3)
    pod.send({LEAF: [1, None, None, None]})
    assert not pod.weigh()


def test_a_burst_sent_before_a_fault_began_does_not_clear_its_switch() -> None:
    pod = Pod()
    pod.send({LEAF: [100, None, None, None]}, rounds=2)
    pod.detective.read([burst(LEAF, TORS[1], 0), burst(LEAF, TORS[2], 1)], pod.now, age_s=0.15)
    assert not pod.weigh()


def test_links_that_lose_different_shares_are_named_from_the_end_that_they_share() -> None:
    pod = Pod()
    pod.send({LEAF: [200, 20, 90, 4], TWIN: [0, 0, 0, 0]}, rounds=4)
    assert pod.weigh() == {LEAF}


def test_a_flow_that_a_known_fault_kills_does_not_clear_the_switch_beyond() -> None:
    pod = Pod()
    pod.send({LEAF: [2, None, None, None]})
    dossier = pod.detective.dossier
    dossier.file(Path(FABRIC, burst(TWIN, TORS[0], SENT), lambda _: False, pod.now), [], set(), set(), pod.now)
    inquiry = dossier.inquiry(Symptom.LOSS, TORS[0], [], pod.now)
    assert inquiry
    assert inquiry.exposures[inquiry.about(TORS[0])].max() == SENT


def test_a_share_is_fitted_more_finely_than_those_that_are_tried() -> None:
    pod = Pod()
    pod.send({LEAF: [3, 3, 3, 3]}, rounds=10)
    inquiry = pod.detective.dossier.inquiry(Symptom.LOSS, LEAF, [], pod.now)
    assert inquiry
    (fault,) = inquiry.explain()[1]
    assert abs(fault.share * SENT - 3) < 0.05
