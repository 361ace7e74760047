"""Mirrors that miss most of their copies, as under a policer that is overrun."""

import numpy as np
import pytest

from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.evidence.places import BY_ALL
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.experiment.counting import ONE_WAY
from hopsight.localizer.inference.experiment.table import table_of
from hopsight.topology.graph import ACROSS, DOWN, NONE


@pytest.mark.parametrize(
    ("switch", "how", "overrun"),
    [
        ("border-0", {"ahead": "spine-*"}, "border-*"),
        ("spine-0-0", {"ahead": "border-*"}, "spine-*"),
        ("leaf-0-0", {"behind": "spine-*", "eats_copy": True}, "spine-*"),
    ],
)
def test_a_switch_is_named_by_the_losses_that_were_copied(bench, switch: str, how: dict, overrun: str):
    bench.missing[overrun] = 0.7
    bench.drop(switch, 0.003, **how)
    bench.probe(bench.loopbacks("*"), seconds=3, rate=48_000)
    assert [*bench.named()] == [switch]


@pytest.mark.parametrize("eats_copy", [False, True])
@pytest.mark.parametrize(
    ("switch", "missing"),
    [("spine-0-0", {"*": 0.6}), ("border-0", {"border-*": 0.8, "spine-*": 0.5}), ("tor-0-0", {"[lt]*": 0.8})],
)
def test_no_neighbour_is_named_by_those(bench, missing: dict[str, float], switch: str, eats_copy: bool):
    bench.missing |= missing
    bench.drop(switch, 0.02, eats_copy=eats_copy)
    for _ in bench.rounds(1.5):
        bench.send(bench.loopbacks("*"), 100)
        bench.send(bench.to_hosts("*"), 100)
    assert bench.named().keys() <= {switch}


@pytest.mark.parametrize("above", [0, 0.002])
def test_loss_that_never_pages_does_not_read_higher_below_such_a_mirror(bench, above: float):
    bench.missing["spine-*"] = 0.6
    bench.drop("leaf-0-0", 0.0002, behind="spine-*", eats_copy=True)
    bench.drop("border-0", above, behind="prober-0")
    bench.probe(bench.loopbacks("leaf-*-0"), seconds=30, rate=96_000)
    weighing = best_weighing(bench.evidence.known, bench.number["leaf-0-0"], bench.rows_near("leaf-0-0"))
    assert weighing.fault["rate"] < 0.0003


@pytest.mark.parametrize("missing", [0, 0.19])
def test_a_faults_rate_allows_for_its_losses_that_a_dead_switch_far_ahead_could_have_had(bench, missing: float):
    """Most are single probes, as those that watch its ToRs are. No run shows that the mirrors ahead were working."""
    bench.missing["*"] = missing
    bench.drop("spine-0-0", 0.001, behind="border-*", eats_copy=True)
    for _ in bench.rounds(3):
        bench.send(bench.loopbacks("spine-0-0", "tor-0-0"), 4000, run=1)
        bench.send(bench.loopbacks("spine-0-*", "tor-0-0"), 80)
    weighing = best_weighing(bench.evidence.known, bench.number["spine-0-0"], bench.rows_near("spine-0-0"))
    assert 0.0007 < weighing.fault["rate"] * weighing.unseen < 0.0013


def test_a_probe_that_may_have_been_damaged_on_either_of_two_ways_shows_neither(bench):
    bench.drop("spine-0-0", 0.01, ahead="leaf-1-0")
    bench.probe([["border-0", "spine-0-0", "leaf-0-0", "spine-0-0", "leaf-1-0", "spine-0-0", "border-0"]], 1)
    weighing = best_weighing(bench.evidence.known, bench.number["spine-0-0"], bench.rows_near("spine-0-0"))
    rows = bench.evidence.log.since(0)
    rows["loss"]["flags"] = CORRUPTED
    rows["seen_at"][::2], rows["path"]["weights"][::2, 2, weighing.fault["mode"]] = (
        2,
        1,
    )
    whole = np.array([weighing.fault])[0]
    whole["slot"], whole["port"] = BY_ALL, NONE
    lost = table_of(bench.evidence, whole, bench.now).counts[ONE_WAY]
    assert lost[:, :, ACROSS].any() and not lost[:, :, DOWN].any()
