"""A probe to a stalled host whose ToR's copy is missing looks like one that the ToR dropped along with its copy. Such
a probe is told of a second late, when the mirror may be sound again."""

import numpy as np
import pytest

from hopsight.cluster.messages import SLOW, SLOW_HOST
from hopsight.localizer.evidence.losses import HOST, SHOWN
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.located import _are_beyond_hosts

TOR = "tor-0-0"


def chance_that_only_the_copy_was_lost(bench, missing: float, loopbacks_meanwhile: int) -> float:
    """The least, as the localizer has it, for the probes that were last seen at a leaf."""
    bench.drop("host", 0.98, behind=TOR)
    bench.probe(bench.loopbacks(TOR), 1)
    bench.missing[TOR] = missing
    for _ in bench.rounds(0.75):
        bench.send(bench.loopbacks(TOR if loopbacks_meanwhile else "tor-0-1"), loopbacks_meanwhile or 1)
        bench.waits_s = 1
        bench.send(bench.to_hosts(TOR), 40)
        bench.waits_s = 0
    bench.probe(bench.loopbacks(TOR), 0.25)
    bench.missing.clear()
    bench.probe(bench.loopbacks(TOR), 1, rate=96_000)
    rows = bench.evidence.log.since(0)
    rows = rows[rows["seen_at"] == rows["loss"]["outward_hops"] - 1]
    return rows["path"]["weights"][np.arange(len(rows)), rows["seen_at"] + 1, HOST].min()


@pytest.mark.parametrize("loopbacks_meanwhile", [0, 40])
@pytest.mark.parametrize("missing", [0.3, 0.9])
def test_a_mirror_is_judged_as_it_was_when_the_probes_were_sent(new_bench, missing, loopbacks_meanwhile):
    bench = new_bench(erspan=1, mirror_egress=False)
    assert chance_that_only_the_copy_was_lost(bench, missing, loopbacks_meanwhile) > 0.75 * missing


def test_one_that_was_sound_then_still_shows_what_its_tor_dropped(new_bench):
    bench = new_bench(erspan=1, mirror_egress=False)
    bench.drop(TOR, 0.1, behind="leaf-*", ahead="host", eats_copy=True)
    assert chance_that_only_the_copy_was_lost(bench, 0, 40) < 0.03


def test_only_the_mirrors_on_the_lost_probes_paths_are_looked_up(new_bench):
    """With 12,000 switches, to look up all for each report took a seventh of the localizer's core."""
    bench = new_bench(erspan=1, mirror_egress=False)
    mirrors, looked_up = bench.evidence.mirrors, []
    shares_when = mirrors.shares_when

    def noted(sent_at, sent_by, nodes):
        shares_when(sent_at, sent_by, nodes[:0])[:] = np.nan  # it hands out one array again and again
        shares = shares_when(sent_at, sent_by, nodes)
        looked_up.append(~np.isnan(shares).all(axis=(1, 2)))
        return shares

    mirrors.shares_when = noted
    bench.probe(bench.loopbacks("tor-0-1"), 1)
    chance_that_only_the_copy_was_lost(bench, 0.3, 40)
    by_node, number = np.any(looked_up, axis=0), bench.evidence.site.fabric.number
    assert by_node[number[TOR]] and not by_node[number["tor-0-1"]]


def test_a_late_reply_may_have_passed_a_mirror_that_has_mended_since(new_bench):
    """A border drops the replies. Those that their spine did not copy are last seen at a leaf."""
    bench, spine = new_bench(mirror_egress=False), "spine-0-0"
    bench.drop("border-0", 0.5, behind=spine, ahead="prober-*")
    bench.answered = SLOW
    bench.missing[spine] = bench.missing["border-0"] = 0.7
    for _ in bench.rounds(0.5):
        bench.send(bench.loopbacks(spine, TOR, "border-1"), 40)
        bench.waits_s = 1
        bench.send(bench.to_hosts(spine, TOR, "border-0"), 40, 4)
        bench.waits_s = 0
    bench.missing.clear()
    bench.probe(bench.loopbacks(spine, TOR, "border-1"), 1.25, rate=96_000)
    rows = bench.evidence.log.since(0)
    hops = rows["path"][(rows["seen_at"] == 6) & (rows["loss"]["nic"] >= 0), 7]
    assert hops["weights"][hops["node"] == bench.number[spine], SHOWN].min() > 0.5


@pytest.mark.parametrize(("stalled", "is_beyond"), [(1, True), (4, False)])
def test_one_stalled_host_does_not_hide_what_its_tor_drops_of_the_others_probes(new_bench, stalled, is_beyond):
    bench = new_bench(hosts_per_tor=20)
    bench.drop(TOR, 0.001, behind="leaf-*", ahead="host", eats_copy=True)
    bench.probe(bench.to_hosts(TOR), 1)
    log, before = bench.evidence.log, bench.evidence.log.end
    log.since(0)["loss"]["nic"] = stalled + np.arange(before) % 12  # the bench gives a route no host of its own
    weighing = best_weighing(bench.evidence.known, bench.number[TOR], bench.rows_near(TOR).copy(), False)
    own = weighing.rows["path"][np.arange(len(weighing.rows)), weighing.hops]
    own["weights"][:, HOST] = 0.02  # the chance that only the copy was lost
    bench.drop("host", 0.9, behind=TOR)
    bench.probe(bench.to_hosts(TOR), 0.25)
    by_hosts = log.since(before)["loss"]
    by_hosts["nic"] = np.arange(len(by_hosts)) % stalled
    by_hosts["flags"] |= SLOW_HOST
    assert _are_beyond_hosts(weighing, own, np.ones(len(own), bool), log.since(0)).any() == is_beyond
