"""What is said of some made-up bursts: the link, the chip, the kind and the list of probes."""

from random import Random

import numpy as np
import pytest

from hopsight.config import Probing, Promise
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import Scenario, Shape
from hopsight.localizer.boundaries import Path
from hopsight.localizer.coverage import Surveyor
from hopsight.localizer.detective import Detective
from hopsight.localizer.experiments import cross_checks
from hopsight.localizer.mirrors import Mirrors
from hopsight.localizer.statement import firing
from hopsight.localizer.verdict import Finding, Thresholds
from hopsight.localizer.witnesses import Witness
from hopsight.messages import Break, MirrorHealth, Trail
from hopsight.plan import Flow
from hopsight.records import AlertEvent, Kind
from hopsight.site import Site
from hopsight.topology.load import build_fabric

SHAPE = Shape(
    pods=2,
    tors_per_pod=3,
    leaves_per_pod=2,
    spines_per_plane=2,
    borders=2,
    hosts_per_tor=(1, 1),
    spine_chips=2,
    mirror_egress=False,
)
FABRIC = build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE)))
SPINE, LEAF, TOR_AGAIN, BORDER_AGAIN, SENT, ROUND_S = 1, 2, 4, 6, 3000, 0.06  # hops; probes; seconds


def burst(way: str, drops: int = 0, after: int = LEAF, payload: int = 8, bunched: bool = False) -> Trail:
    """To a host and back the same way, or a bounce off the last switch if the way ends in a `^`."""
    down = [FABRIC.number[name] for name in way.removesuffix("^").split()]
    if way.endswith("^"):
        switches = down + down[-2::-1]
        flow, outward = Flow(20000, payload, -1, tuple(switches)), len(switches)
    else:
        switches, outward = down + down[::-1], len(down)
        flow = Flow(20000, payload, int(FABRIC.rack_start[down[-1] - FABRIC.first_tor]))
    passed = [SENT - drops * (point >= 2 * after) for point in range(2 * len(switches))]
    copies = [(SENT - drops * (point > 2 * after)) * (point % 2 == 0) for point in range(2 * len(switches))]
    breaks = [Break(2 * after, 0, drops, drops, list(range(min(drops, 8))), bunched=bunched)] if drops else []
    return Trail(0, flow, 1, SENT, SENT - drops, switches, outward, copies, passed, [0] * len(passed), breaks, 0, 0)


class Bench:
    def __init__(self) -> None:
        self.now, self.alerts, self._mirrors = 100.0, list[AlertEvent](), Mirrors(FABRIC)
        self.surveyor = surveyor = Surveyor(Site.of(FABRIC, Promise(), Probing(), b"test"), self._mirrors)
        self.detective = Detective(FABRIC, self._mirrors, surveyor, lambda *order: None, self._accuse, Thresholds())

    def _accuse(self, finding: Finding, listed: list[Witness], kind: Kind) -> None:
        self.alerts.append(firing(FABRIC, finding, listed, kind, self.now))

    def rounds(self, count: int, *trails: Trail) -> list[tuple[str, str | None, bool]]:
        """Stops at the first alert. Returns each one's switch, peer and `maybe_wider`."""
        everyone = np.ones(len(FABRIC), np.uint32)
        for _ in range(count):
            self.now += ROUND_S
            self._mirrors.count("analyzer", MirrorHealth(everyone, everyone, 0 * everyone, {}), self.now)
            self._mirrors.age(self.now, ROUND_S, everyone > 0)
            self.detective.read(list(trails), self.now)
            self.detective.work(self.now)
            if self.alerts:
                break
        return [(alert.switch, alert.peer, alert.maybe_wider) for alert in self.alerts]


BY_ONE_LEAF, BY_THE_OTHER = "border-0 spine-0-0 leaf-0-0 tor-0-0", "border-0 spine-1-0 leaf-0-1 tor-0-0"
PAST_ONE_LEAF, PAST_THE_OTHER = "border-0 spine-0-0 leaf-0-0 tor-0-1", "border-0 spine-1-0 leaf-0-1 tor-0-1"


def test_a_link_is_not_named_while_the_switchs_other_links_are_untried() -> None:
    bench = Bench()
    assert not bench.rounds(12, burst(BY_ONE_LEAF, 3), burst(PAST_ONE_LEAF))
    named = bench.rounds(12, burst(BY_ONE_LEAF, 3), burst(BY_THE_OTHER, 3), burst(PAST_THE_OTHER))
    assert named == [("tor-0-0", None, False)]


def test_a_link_whose_rivals_cannot_be_tried_is_named_in_time_as_maybe_wider() -> None:
    assert Bench().rounds(100, burst(BY_ONE_LEAF, 1), burst(PAST_ONE_LEAF)) == [("tor-0-0", "leaf-0-0", True)]


def test_a_link_that_is_alone_on_its_side_of_a_chip_may_be_the_chip() -> None:
    spine, number = FABRIC.number["spine-0-0"], FABRIC.number
    chips = FABRIC.chips[spine]
    border = next(FABRIC.names[b] for b in FABRIC.above[spine] if chips[b] != chips[number["leaf-0-0"]])
    lossy = burst(f"{border} spine-0-0 leaf-0-0 tor-0-0", 30, after=SPINE)
    clean = burst(f"{border} spine-0-0 leaf-1-0 tor-1-0"), burst(f"{border} spine-0-1 leaf-0-0 tor-0-0")
    assert Bench().rounds(10, lossy, *clean) == [("spine-0-0", "leaf-0-0", True)]


def test_middling_probes_do_not_clear_a_chip_of_dropping_the_largest() -> None:
    bench, ways = Bench(), ("spine-0-0 leaf-0-0 tor-0-0", "spine-0-0 leaf-1-0 tor-1-0")
    largest = [burst(f"border-0 {way}", 30, after=SPINE, payload=1400) for way in ways]
    middling = [burst(f"border-1 {way}", payload=512) for way in ways]
    clean = [burst(f"border-0 {way.replace('spine-0-0', 'spine-0-1')}", payload=1400) for way in ways]
    assert bench.rounds(10, *largest, *middling, *clean) == [("spine-0-0", None, False)]
    assert bench.alerts[0].chip is None


def test_bursts_that_were_cut_off_are_not_yet_loss() -> None:
    bench, ways, beside = Bench(), (BY_ONE_LEAF, BY_THE_OTHER), (burst(PAST_ONE_LEAF), burst(PAST_THE_OTHER))
    assert not bench.rounds(1, *(burst(way, 900, TOR_AGAIN, bunched=True) for way in ways), *beside)
    assert bench.rounds(1, *(burst(way, 900, TOR_AGAIN) for way in ways), *beside)


def test_tours_that_vanish_after_their_last_copy_are_not_yet_loss_but_replies_are() -> None:
    bench, ways = Bench(), (BY_ONE_LEAF, BY_THE_OTHER)
    assert not bench.rounds(5, *(burst(f"{way}^", 30, after=BORDER_AGAIN) for way in ways))
    assert bench.rounds(1, burst(BY_ONE_LEAF, 30, after=BORDER_AGAIN + 1)) == [("border-0", None, False)]


def test_a_list_leans_on_the_neighbour_that_has_been_seen_to_be_clean() -> None:
    bench = Bench()
    assert bench.rounds(10, burst(BY_ONE_LEAF, 3), burst(BY_THE_OTHER, 3), burst(PAST_ONE_LEAF))
    assert [probe.last_seen for probe in bench.alerts[0].evidence].count("leaf-0-1") <= 1


def test_a_tor_with_no_egress_copy_is_also_tried_by_a_bounce() -> None:
    path = Path(FABRIC, burst(BY_ONE_LEAF, 3), lambda switch: False)
    (clue,) = Bench().detective.dossier.clues_in(path, 0.0)
    flows = cross_checks(FABRIC, clue, path.tor, Random(0))
    assert any(flow.nic < 0 and path.tor in flow.waypoints for flow in flows)


@pytest.mark.parametrize("just_started", [True, False])
def test_a_localizer_that_has_heard_no_mirror_lately_puts_no_leafs_black_hole_on_the_last_hop(just_started) -> None:
    bench, dead = Bench(), burst(BY_ONE_LEAF, SENT)
    dead = dead._replace(copies=[copies * (point <= 2 * LEAF) for point, copies in enumerate(dead.copies)])
    if not just_started:
        bench.rounds(1)
        bench.now += 6
        bench._mirrors.age(bench.now, 6, np.ones(len(FABRIC), bool))
    bench.detective.read([dead, burst(BY_THE_OTHER)], bench.now)
    assert not bench.surveyor.report([], [], [], {}, bench.now).notices


def test_clean_bursts_beside_the_first_clue_do_not_clear_the_switch_that_later_ones_blame() -> None:
    """They crossed just before the leaf began to lose replies; the first clue's slow replies crossed just after."""
    bench, leaf_again = Bench(), TOR_AGAIN + 1
    bench.rounds(1, burst(BY_ONE_LEAF, 90, after=leaf_again), *[burst("border-1 spine-0-0 leaf-0-0 tor-0-1")] * 40)
    ways = BY_ONE_LEAF, "border-0 spine-0-0 leaf-0-0 tor-0-2", "border-0 spine-0-1 leaf-0-0 tor-0-2"
    named = bench.rounds(40, *(burst(way, 30, after=leaf_again) for way in ways))
    assert {switch for switch, *_ in named} <= {"leaf-0-0"}


def test_a_flood_of_replies_that_die_on_leaving_a_tor_does_not_push_out_the_clues_that_have_waited() -> None:
    bench, dead = Bench(), burst(BY_ONE_LEAF, SENT, after=TOR_AGAIN)
    dead = dead._replace(switches=[*dead.switches[: TOR_AGAIN + 1], -1, -1, -1])
    for first in range(20000, 21000, 10):
        flood = (dead._replace(flow=dead.flow._replace(port=first + port)) for port in range(10))
        bench.rounds(1, *flood, burst(PAST_ONE_LEAF), burst(PAST_THE_OTHER))
    assert {alert.switch for alert in bench.alerts} == {"tor-0-0"}
