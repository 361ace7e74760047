"""The verdict, on tables that are made by hand. The switch has four ports, and its losses are after its own copy."""

import math

import numpy as np
import pytest

from hopsight.base.records import Wait
from hopsight.cluster.experiments import (
    DAMAGED,
    DIED,
    ENTIRE,
    LONELY,
    LONG_RUNS,
    PARTIAL,
    PROBES,
    RUNS,
    SEVERAL,
    SINGLE,
    TAIL,
)
from hopsight.localizer.experiments.table import COUNTED, ENTRY, EXIT, MISPLACED
from hopsight.localizer.experiments.verdict import CHIP_COST, LINK_COST, Finding, Gap, Place, Sort, verdict

PORTS, RUN, CRITICAL, LONELY_ODDS = 4, 32, 0.001, 2.07
EVEN, ON_ONE = (4, 4, 4, 4), (16, 0, 0, 0)


def gap(
    leaving: tuple = EVEN,
    entering: tuple = EVEN,
    shape: int = SINGLE,
    probes: float = 16_000,
    cleared: float = 0.9,
    beside: dict[int, float] | None = None,
    **fields: object,
) -> Gap:
    """So many runs were lost in that shape at each port. Each earned the `cleared` odds against its neighbour."""
    counts = np.zeros((2, PORTS + 1, COUNTED))
    for end, lost in ((ENTRY, entering), (EXIT, leaving)):
        ports = counts[end, :PORTS]
        ports[:, PROBES], ports[:, [RUNS, LONG_RUNS]] = probes / PORTS, probes / PORTS / RUN
        ports[:, shape] = lost
        ports[:, DIED] = np.array(lost) * {SEVERAL: 9, ENTIRE: RUN}.get(shape, 1)
        ports[:, LONELY] = ports[:, SINGLE] * LONELY_ODDS
        for counted, total in (beside or {}).items():
            ports[:, counted] += total / PORTS
    odds, costs = np.append(leaving, 0) * cleared, np.full(PORTS + 1, LINK_COST)
    return Gap(counts, EXIT, odds, costs, np.zeros(PORTS, int), spells=8, steady=0)._replace(**fields)


def found(table: Gap) -> Finding:
    finding = verdict(table, CRITICAL)
    assert isinstance(finding, Finding), finding
    return finding


def test_loss_by_all_ports_that_spares_the_controls_is_the_whole_switchs() -> None:
    finding = found(gap())
    assert (finding.sort, finding.place, finding.is_critical) == (Sort.random, Place(), True)
    assert finding.rate == pytest.approx(0.001)


@pytest.mark.parametrize("leaving", [EVEN, ON_ONE])
@pytest.mark.parametrize("cleared", [0, -0.3])
def test_nothing_is_found_without_controls_that_were_spared(leaving: tuple, cleared: float) -> None:
    assert verdict(gap(tuple(10 * np.array(leaving)), (40,) * 4, cleared=cleared), CRITICAL) is Wait.rival


def test_background_and_a_single_moment_are_no_fault() -> None:
    assert verdict(gap(probes=300_000), CRITICAL) is Wait.losses
    assert verdict(gap(spells=2), CRITICAL) is Wait.losses


def test_losses_that_missing_copies_may_have_put_there_are_no_fault() -> None:
    assert verdict(gap(beside={MISPLACED: 6}), CRITICAL) is Wait.losses


def test_a_fifth_of_the_critical_rate_is_only_a_warning() -> None:
    assert not found(gap((15,) * 4, (15,) * 4, probes=300_000)).is_critical


@pytest.mark.parametrize(("leaving", "entering", "end"), [(ON_ONE, EVEN, EXIT), (EVEN, ON_ONE, ENTRY)])
def test_loss_by_one_port_is_that_links(leaving: tuple, entering: tuple, end: int) -> None:
    assert found(gap(leaving, entering)).place == Place(end, 0)


def test_two_neighbours_bad_chips_do_not_pass_for_the_whole_switch() -> None:
    result = verdict(gap((8, 8, 0, 0), link_costs=np.full(PORTS + 1, CHIP_COST)), CRITICAL)
    assert isinstance(result, Wait)


def test_loss_by_one_chips_ports_is_that_chips() -> None:
    assert found(gap(entering=(0, 0, 12, 12), leaving=(6,) * 4, chips=np.array([0, 0, 1, 1]))).place.chip == 1


def test_runs_that_lose_several_show_a_full_queue_unless_most_runs_do() -> None:
    queue = found(gap(shape=SEVERAL, spells=12))
    assert (queue.sort, queue.is_critical) == (Sort.queue, False)
    assert found(gap(shape=SEVERAL, probes=600, steady=20)).sort is Sort.random


@pytest.mark.parametrize("shape", [ENTIRE, SEVERAL, PARTIAL])
def test_a_policer_is_no_fault(shape: int) -> None:
    assert verdict(gap(shape=shape, probes=2000, beside={TAIL: 30}, steady=20), CRITICAL) is Wait.rival


def test_whole_runs_are_an_outage_only_if_the_mirror_was_not_dark() -> None:
    assert found(gap(shape=ENTIRE)).sort is Sort.outage
    assert verdict(gap(shape=ENTIRE, mirror_odds=0), CRITICAL) is Wait.rival


def test_a_damaged_probe_is_its_own_control() -> None:
    assert found(gap(shape=DAMAGED, cleared=0)).sort is Sort.damage


@pytest.mark.parametrize(
    ("odds", "blocked", "probes", "is_found"),
    [(8, 0, 16_000, True), (2, 0, 16_000, False), (8, 0.25, 16_000, True), (8, 0.25, 64, False)],
    ids=["cleared", "one control is not", "far less than a dead uplink takes", "just what one does"],
)
def test_lost_replies_need_both_controls_and_no_uplink_that_may_be_dead(
    odds: float, blocked: float, probes: int, is_found: bool
) -> None:
    table = gap(probes=probes, cleared=0, pooled=(odds, blocked), steady=math.inf)
    assert isinstance(verdict(table, CRITICAL), Finding) == is_found


def test_heavy_loss_that_differs_twofold_between_ports_is_still_the_whole_switchs() -> None:
    lost = (400, 250, 200, 300)
    assert found(gap(lost, lost, ENTIRE, probes=400_000)).place == Place()


def test_runs_lost_whole_at_one_moment_are_no_outage_whatever_else_was_lost_before() -> None:
    assert found(gap(shape=ENTIRE, whole_spells=4)).sort is Sort.outage
    assert isinstance(verdict(gap(shape=ENTIRE, whole_spells=2), CRITICAL), Wait)
