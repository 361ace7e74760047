"""A notice is not given for what another cause explains."""

import numpy as np
import pytest

from hopsight.base.records import Wait
from hopsight.cluster import messages
from hopsight.localizer.coverage.notices.ports import PortLoss
from hopsight.localizer.coverage.notices.probers import Probers
from hopsight.localizer.evidence.known import FAULT
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.plan.rounds import Avoided
from hopsight.topology.graph import DOWN, LOWER

TOR = "tor-1-1"


def noticed(bench) -> set[tuple[str, str]]:
    view = bench.watch.surveyor.report([], [], {}, Avoided(), bench.now)
    return {(notice.kind, notice.switch) for notice in view.notices}


def report(bench, silent_nics: tuple[int, ...] = (), answered: float = 1, slow: float = 0) -> None:
    """One round of the baseline, in which TOR's hosts alone are in trouble. Slow replies are one host's, after 1 s."""
    fabric, to_slow = bench.site.fabric, 1000 // bench.site.fabric.rack_start[1] * (slow > 0)
    hosts = np.tile(np.array([[1000, 1000, 0, 0, 0, 0]], np.int32), (len(fabric) - fabric.first_tor, 1))
    hosts[bench.number[TOR] - fabric.first_tor] = 1000, 1000 * answered, 1000 * slow, to_slow, 1000 * to_slow, 0
    racks, loopbacks = np.ones((len(hosts), bench.site.classes, 2), np.float32), np.zeros(0, messages.COUNT)
    baseline = messages.Baseline(0.125, 0, racks, loopbacks, hosts, np.array(silent_nics, np.int32), False, {})
    bench.watch.read("prober-0", baseline, bench.now)


def first_nic(bench) -> int:
    return int(bench.site.fabric.rack_start[bench.number[TOR] - bench.site.fabric.first_tor])


def of_a_silent_host(bench, seconds: float) -> set[tuple[str, str]]:
    """The census reaches the ToR, which shows no probe leaving for that host."""
    found = set()
    for _ in bench.rounds(seconds):
        report(bench, (first_nic(bench),))
        bench.evidence.mirrors.tallies[bench.number[TOR], messages.UNDELIVERED] += 1
        found |= noticed(bench)
    return found


def test_a_tor_without_egress_copies_cannot_show_that_a_host_is_off(new_bench) -> None:
    assert of_a_silent_host(new_bench(mirror_egress=False), 6) == {("hosts_silent", TOR)}


def test_no_host_is_called_off_while_its_tors_copies_come_too_late_to_be_seen(bench) -> None:
    bench.evidence.mirrors.shares[bench.number[TOR], 0, ANY_COPY] = 0.98
    assert not of_a_silent_host(bench, 6)


def test_hosts_have_time_to_answer_once_their_tor_is_back(bench) -> None:
    dead = np.zeros(1, FAULT)[0]
    dead["rate"] = 1
    bench.evidence.known.set(bench.number[TOR], dead)
    assert not of_a_silent_host(bench, 6)
    bench.evidence.known.set(bench.number[TOR], None)
    assert not of_a_silent_host(bench, 2)
    assert of_a_silent_host(bench, 2) == {("hosts_off", TOR)}


def test_hosts_have_time_to_answer_under_a_standby_that_takes_over_just_as_their_tor_is_back(bench) -> None:
    dead = np.zeros(1, FAULT)[0]
    dead["rate"] = 1
    bench.evidence.known.set(bench.number[TOR], dead)
    for _ in bench.rounds(6):
        report(bench, (first_nic(bench),))
    bench.evidence.known.set(bench.number[TOR], None)
    assert not of_a_silent_host(bench, 2)
    assert of_a_silent_host(bench, 2) == {("hosts_off", TOR)}


def test_a_dead_rack_is_not_called_overloaded_for_a_slow_host_that_is_really_in_another(bench) -> None:
    for _ in bench.rounds(4):
        report(bench, answered=0.1, slow=0.15)
    assert ("hosts_overloaded", TOR) in noticed(bench)
    bench.watch.surveyor.notices.moved["analyzer-0"] = [(first_nic(bench), bench.number["tor-1-2"])]
    assert noticed(bench) == {("host_moved", "tor-1-2")}


@pytest.mark.parametrize("was_seen", [False, True])
def test_a_fault_that_was_only_read_from_an_old_alert_is_no_unobserved_loss(bench, was_seen: bool) -> None:
    bench.missing[TOR] = 1
    for _ in bench.rounds(1):
        report(bench)
    node, fault = bench.number[TOR], np.zeros(1, FAULT)[0]
    fault["node"], fault["rate"] = node, 0.001
    trial = Trial(
        node,
        Stage.followed,
        Aim(DOWN, 0),
        bench.now,
        faults=[Followed(fault, Aim(DOWN, 0))],
        lost_at=bench.now,
        was_seen=was_seen,
    )
    bench.watch.trials[node] = trial
    assert (("unobserved_loss", TOR) in noticed(bench)) == was_seen


@pytest.mark.parametrize(("overrun", "is_noticed"), [(1, True), (4, False)])
def test_loss_on_links_is_not_called_ambiguous_while_the_tors_policers_are_overrun(bench, overrun, is_noticed) -> None:
    node, lead = bench.number["leaf-1-1"], np.zeros(1, FAULT)[0]
    lead["node"], lead["rate"], lead["events"] = node, 0.01, 100
    aim = Aim(DOWN, 0, side=LOWER)
    bench.watch.trials[node] = Trial(node, Stage.suspect, aim, 0, lead=lead, wait=Wait.rival, promising_since=bench.now)
    for _ in bench.rounds(4):
        report(bench)
    bench.watch.trials[node].lost_at = bench.now
    tors = [bench.number[f"tor-1-{rack}"] for rack in range(overrun)]
    bench.evidence.policers.policed_at[LOOPBACKS, tors] = bench.now - 1
    assert (("ambiguous_loss", "leaf-1-1") in noticed(bench)) == is_noticed


@pytest.mark.parametrize(("rate", "is_noticed"), [(5e-4, True), (1e-4, False)])
def test_loss_with_which_a_switch_may_read_healthy_is_not_called_ambiguous(bench, rate, is_noticed) -> None:
    node, lead = bench.number["leaf-1-1"], np.zeros(1, FAULT)[0]
    lead["node"], lead["rate"], lead["events"] = node, rate, 30
    trial = Trial(node, Stage.quiet, Aim(DOWN, 0, side=LOWER), 0, lead=lead, promising_since=bench.now)
    bench.watch.trials[node] = trial
    for _ in bench.rounds(4):
        report(bench)
    trial.lost_at = bench.now
    assert (("ambiguous_loss", "leaf-1-1") in noticed(bench)) == is_noticed


@pytest.mark.parametrize("rate", [1000, 8000])
def test_quiet_loss_at_the_last_hop_is_noticed_within_ten_seconds(new_bench, rate: int) -> None:
    """In a large fleet the ToR may get no more than the lesser rate of marked probes."""
    for seed in range(6):
        bench, is_noticed = new_bench(seed=seed), False
        bench.drop("host", 0.001, behind=TOR)
        for _ in bench.rounds(10):
            bench.send(bench.to_hosts(TOR), rate // 8 // 25, 25)
            is_noticed |= bench.watch.surveyor.notices.has_last_hop_loss(bench.now)[bench.number[TOR]]
        assert is_noticed, seed


def test_heavy_loss_at_the_last_hop_is_forgotten_soon_after_its_end(bench) -> None:
    for seconds, rate in ((6, 0.3), (6, 0)):
        bench.drops.clear()
        bench.drop("host", rate, behind=TOR)
        for _ in bench.rounds(seconds):
            bench.send(bench.to_hosts(TOR), 200, 4)
            is_noticed = bench.watch.surveyor.notices.has_last_hop_loss(bench.now)[bench.number[TOR]]
        assert is_noticed == bool(rate)


@pytest.mark.parametrize("is_lasting", [False, True])
def test_replies_that_seem_lost_at_the_hosts_as_a_leaf_dies_are_no_loss_at_the_last_hop(bench, is_lasting) -> None:
    """Those replies lack the ToR's copy. The far more that have it are told of half a second later."""
    noticed, bench.missing[TOR] = [], 0.1
    for seconds, drop in ((1, None), (0.5, "host"), (2, "host" if is_lasting else "leaf-*")):
        bench.drops.clear()
        if drop:
            bench.drop(drop, 0.02 if drop == "host" else 0.5, behind=TOR, eats_copy=True)
        for _ in bench.rounds(seconds):
            bench.send(bench.to_hosts(TOR), 40, 4)
            noticed.append(bench.watch.surveyor.notices.has_last_hop_loss(bench.now)[bench.number[TOR]])
    assert any(noticed) == is_lasting


def test_a_standby_that_takes_over_has_forgotten_old_losses_at_hosts(bench) -> None:
    bench.drop("host", 0.02, behind=TOR)
    bench.probe(bench.to_hosts(TOR), seconds=2, rate=4000)
    bench.drops.clear()
    bench.probe(bench.to_hosts(TOR), seconds=20, rate=400)
    for _ in bench.rounds(4):
        assert not bench.watch.surveyor.notices.has_last_hop_loss(bench.now)[bench.number[TOR]]


def test_loss_at_the_last_hop_is_noticed_every_time_with_few_probes(new_bench) -> None:
    for seed in range(6200000, 6200040):
        bench, is_noticed = new_bench(seed=seed), False
        bench.drop("host", 0.001, behind=TOR)
        for _ in bench.rounds(10):
            bench.send(bench.to_hosts(TOR), 1000 // 8 // 25, 25)
            is_noticed |= bench.watch.surveyor.notices.has_last_hop_loss(bench.now)[bench.number[TOR]]
        assert is_noticed, seed


@pytest.mark.parametrize("was_dead", [False, True])
def test_a_link_is_not_called_shut_in_the_moment_that_a_dead_switch_returns(bench, was_dead: bool) -> None:
    leaf, dead = "leaf-1-1", np.zeros(1, FAULT)[0]
    routed = [route for route in bench.to_hosts("tor-1-*") if not {leaf, TOR} <= {*route}]
    bench.drop(leaf, 1, ahead=TOR)
    bench.drop(TOR, 1, ahead=leaf)
    for _ in bench.rounds(5):
        bench.send(bench.loopbacks("tor-1-*"), 200, run=2)
        bench.send(routed, 200, run=2)
    dead["rate"] = was_dead
    bench.evidence.known.set(bench.number[leaf], dead)
    noticed(bench)
    bench.evidence.known.set(bench.number[leaf], None)
    assert (("link_shut", leaf) in noticed(bench)) != was_dead


@pytest.mark.parametrize("news", ["its old fault is proved again", "its deaths are doubted", "a loopback crosses it"])
def test_a_shut_links_notice_ends_only_when_something_crosses_it(bench, news: str) -> None:
    leaf, graph, fault = "leaf-1-1", bench.site.graph, np.zeros(1, FAULT)[0]
    [port] = np.flatnonzero((graph.owner == bench.number[leaf]) & (graph.peer == bench.number[TOR]))
    bench.drop(leaf, 1, ahead=TOR)
    bench.drop(TOR, 1, ahead=leaf)
    for _ in bench.rounds(5):
        bench.send(bench.loopbacks("tor-1-*"), 200, run=2)
        bench.send([route for route in bench.to_hosts("tor-1-*") if not {leaf, TOR} <= {*route}], 200, run=2)
    assert ("link_shut", leaf) in noticed(bench)
    if news == "its old fault is proved again":
        fault["rate"], fault["port"] = 1, port
        bench.evidence.known.set(bench.number[leaf], fault)
    else:
        bench.evidence.links.table["state"][[port, graph.far_port[port]]] = State.passing
        bench.evidence.links.table["passed_at"][port] = bench.now * (news == "a loopback crosses it")
    assert (("link_shut", leaf) in noticed(bench)) == (news != "a loopback crosses it")


def test_a_link_that_was_hardly_tried_is_not_called_shut(bench) -> None:
    """The link loses all for two moments. In between, a prober that is short of CPU sends no marked loopback over
    it."""
    leaf, found = "leaf-1-1", set()
    others = [route for route in bench.loopbacks("tor-1-*") if not {leaf, TOR} <= {*route}]
    bench.drop(leaf, 1, ahead=TOR)
    for number, _ in enumerate(bench.rounds(7)):
        if number in (8, 40):
            bench.send(bench.loopbacks(leaf, TOR), 30, run=2)
        bench.send(others, 200, run=2)
        bench.send([route for route in bench.to_hosts("tor-1-*") if not {leaf, TOR} <= {*route}], 200, run=2)
        found |= noticed(bench)
    assert ("link_shut", leaf) not in found


def test_blindness_is_not_put_on_the_mirrors_while_no_probe_is_sent(bench):
    bench.missing["*"] = 1
    for _ in bench.rounds(4):
        bench.report_unmarked(bench.unmarked(0), np.zeros((16, 2, 2)))
    assert "no prober is sending" in bench.watch.surveyor.blindness(bench.now)


def test_the_last_link_to_be_tried_of_a_switch_that_nothing_could_reach_is_not_called_shut(bench) -> None:
    leaf, found = "leaf-1-1", set()
    bench.drop("leaf-1-*", 1, ahead=TOR)
    for number, _ in enumerate(bench.rounds(7)):
        if number == 48:
            bench.drops = [bench.drops[0]._replace(switch=leaf)]
        bench.send(bench.loopbacks("tor-1-*"), 200, run=2)
        bench.send(bench.to_hosts("tor-1-[023]"), 200, run=2)
        bench.evidence.mirrors.tallies[bench.number[TOR], messages.ROUTED] += 50  # and none dies on its links
        found |= noticed(bench)
    assert ("link_shut", leaf) not in found


@pytest.mark.parametrize(("pause_s", "is_noticed"), [(1.5, True), (4, False)])
def test_loss_at_a_tor_with_no_mirror_is_noticed_though_its_trial_begins_again(
    bench, pause_s: float, is_noticed: bool
) -> None:
    """Two spells far apart are two bursts."""
    bench.missing[TOR], node, lead, found = 1, bench.number[TOR], np.zeros(1, FAULT)[0], set()
    lead["rate"], lead["events"] = 0.01, 50
    for seconds, is_losing in ((1, False), (2, True), (pause_s, False), (2, True)):
        trial = Trial(node, Stage.suspect, Aim(DOWN, 0), bench.now, lead=lead, promising_since=bench.now)
        trial.wait, trial.rival = Wait.rival, node
        for _ in bench.rounds(seconds):
            report(bench)
            trial.lost_at = bench.now
            bench.watch.trials.update({node: trial} if is_losing else {})
            found |= noticed(bench)
            bench.watch.trials.clear()
    assert (("unobserved_loss", TOR) in found) == is_noticed


def test_a_trials_old_losses_are_no_notice(bench) -> None:
    node, lead = bench.number["leaf-1-1"], np.zeros(1, FAULT)[0]
    lead["node"], lead["rate"], lead["events"] = node, 0.01, 100
    stuck = {"lead": lead, "wait": Wait.rival, "promising_since": bench.now, "lost_at": bench.now}
    bench.watch.trials[node] = Trial(node, Stage.suspect, Aim(DOWN, 0, side=LOWER), 0, **stuck)
    for _ in bench.rounds(5):
        report(bench)
        assert not noticed(bench)


def test_no_loss_is_put_on_a_switch_that_routing_has_just_gone_round(bench) -> None:
    bench.missing[TOR], node, fault = 1, bench.number[TOR], np.zeros(1, FAULT)[0]
    for _ in bench.rounds(1):
        report(bench)
    fault["node"], fault["rate"], bench.evidence.avoided_at[node] = node, 0.1, bench.now
    followed = {"faults": [Followed(fault, Aim(DOWN, 0))], "lost_at": bench.now, "was_seen": True}
    bench.watch.trials[node] = Trial(node, Stage.followed, Aim(DOWN, 0), bench.now, **followed)
    assert not noticed(bench)


@pytest.mark.parametrize("is_off", [True, False], ids=["off", "dead"])
@pytest.mark.parametrize("missing", [0, 0.55, 0.7, 0.85])
def test_a_switch_is_called_off_only_if_the_mirrors_above_would_show_probes_dying(bench, missing, is_off) -> None:
    spine, found = "spine-1-0", set()
    bench.missing |= {spine: 1, "border-*": missing}
    bench.drop(spine, 1, eats_copy=True)
    for _ in bench.rounds(7):
        bench.send(bench.loopbacks("tor-1-1"), 100, run=2)
        bench.send([route for route in bench.to_hosts("tor-1-1") if not (is_off and spine in route)], 100, run=2)
        found |= noticed(bench)
    assert (("unreachable", spine) in found) == (is_off and missing < 0.75)


def test_a_notice_outlives_a_gap_in_its_evidence_and_ends_at_once_when_it_is_refuted(bench) -> None:
    assert of_a_silent_host(bench, 6) == {("hosts_off", TOR)}
    bench.missing[TOR] = 1
    for _ in bench.rounds(8):
        report(bench, (first_nic(bench),))
        assert noticed(bench) == {("hosts_off", TOR)}
    report(bench)
    assert not noticed(bench)


def test_a_rack_that_is_short_of_replies_is_not_called_overloaded_for_one_slow_host_of_eight(new_bench) -> None:
    bench = new_bench(hosts_per_tor=8)
    for _ in bench.rounds(4):
        report(bench, answered=0.4, slow=0.3)
    assert not noticed(bench)


def test_a_host_with_one_dead_port_is_not_called_off_after_a_pause_of_its_prober(new_bench) -> None:
    bench = new_bench(nics_per_host=2)
    for _ in bench.rounds(1):
        report(bench)
    assert of_a_silent_host(bench, 6) == {("host_port_silent", TOR)}
    for _ in bench.rounds(2.5):
        assert noticed(bench) == {("host_port_silent", TOR)}
    assert of_a_silent_host(bench, 2) == {("host_port_silent", TOR)}


@pytest.mark.parametrize("is_off", [True, False], ids=["off", "dead"])
def test_probes_that_are_too_large_to_copy_do_not_make_a_dead_switch_seem_off(bench, is_off: bool) -> None:
    spine, found = "spine-1-0", set()
    routes = [route for route in bench.to_hosts("tor-1-1") if not (is_off and spine in route)]
    bench.drop(spine, 1, eats_copy=True)
    for _ in bench.rounds(7):
        bench.missing = {"*": 1}
        bench.send(bench.loopbacks("tor-1-1"), 20, run=2, large=True)
        bench.send(routes, 200, run=2, large=True)
        bench.missing = {spine: 1}
        bench.send(bench.loopbacks("tor-1-1"), 100, run=2)
        bench.send(routes, 100, run=2)
        found |= noticed(bench)
    assert (("unreachable", spine) in found) == is_off


@pytest.mark.parametrize("is_leaf_dead", [False, True])
def test_replies_that_a_dead_leaf_takes_uncopied_do_not_count_against_their_hosts_ports(new_bench, is_leaf_dead):
    bench, dead = new_bench(mirror_egress=False, erspan=1), np.zeros(1, FAULT)[0]
    dead["rate"], bench.missing[TOR], ports = is_leaf_dead, 0.1, PortLoss(bench.evidence, bench.now)
    bench.evidence.known.set(bench.number["leaf-1-0"], dead)
    bench.drop("leaf-1-0", 1, behind=TOR, eats_copy=True)
    bench.probe(bench.to_hosts(TOR), seconds=1, rate=2000, run=1)
    ports.add(bench.evidence.log.since(0))
    assert ports._new.any() != is_leaf_dead


@pytest.mark.parametrize(("undelivered", "is_off"), [(1, True), (6, False)])
def test_a_silent_host_is_not_called_off_while_its_neighbours_egress_copies_are_missing_too(
    new_bench, undelivered: int, is_off: bool
) -> None:
    bench, found = new_bench(hosts_per_tor=8), set()
    nics, tallies = first_nic(bench) + np.arange(8), bench.evidence.mirrors.tallies[bench.number[TOR]]
    for _ in bench.rounds(6):
        report(bench, tuple(nics))
        tallies[[messages.DELIVERED, messages.UNDELIVERED]] += 8 - undelivered, undelivered
        bench.evidence.links.table["passed_at"][bench.site.graph.nic_port[nics[1:]]] = bench.now
        found |= noticed(bench)
    assert (("hosts_off", TOR) in found) == is_off


def test_a_silent_host_is_not_called_off_while_so_few_copies_come_that_any_port_may_have_had_none(new_bench) -> None:
    """The mirror loses nine in ten, so half of the probes that are seen at all lack their egress copy."""
    bench, found = new_bench(hosts_per_tor=20), set()
    nics, tallies = first_nic(bench) + np.arange(20), bench.evidence.mirrors.tallies[bench.number[TOR]]
    for _ in bench.rounds(8):
        report(bench, tuple(nics))
        tallies[[messages.DELIVERED, messages.UNDELIVERED]] += 0.75, 0.7
        bench.evidence.links.table["passed_at"][bench.site.graph.nic_port[nics[7:]]] = bench.now
        found |= noticed(bench)
    assert found == {("hosts_silent", TOR)}


@pytest.mark.parametrize(("silent_s", "is_noticed"), [(5, False), (6, True)])
def test_a_stall_that_begins_as_its_probers_pause_ends_is_no_silence(bench, silent_s: int, is_noticed: bool) -> None:
    """The prober has not heard that host since before its pause, so it soon calls it silent."""
    nics, found = np.array([first_nic(bench)], np.int32), set()
    hosts = np.tile(np.array([[1000, 1000, 0, 0, 0, 0]], np.int32), (16, 1))
    racks, loopbacks = np.ones((16, 2, 2), np.float32), np.zeros(0, messages.COUNT)
    usual = messages.Baseline(0.125, 0, racks, loopbacks, hosts, nics[:0], False, {}, nics)
    for _ in bench.rounds(1):
        report(bench)
    bench.now += 1.5
    for number, _ in enumerate(bench.rounds(silent_s)):
        baseline = (
            usual._replace(silent_nics=nics[: number > 36]) if number else usual._replace(seconds=1.625, idle_s=1.5)
        )
        bench.watch.read("prober-0", baseline, bench.now)
        bench.evidence.mirrors.tallies[bench.number[TOR], messages.DELIVERED] += 1
        bench.evidence.links.table["passed_at"][bench.site.graph.nic_port[nics]] = bench.now
        found |= noticed(bench)
    assert (("hosts_silent", TOR) in found) == is_noticed


def test_stalls_between_a_probers_pauses_do_not_add_up_to_a_silence(bench) -> None:
    """The prober is awake for half a second in every two. What the host answered meanwhile, it has not heard."""
    nics, found = np.array([first_nic(bench)], np.int32), set()
    hosts = np.tile(np.array([[1000, 1000, 0, 0, 0, 0]], np.int32), (16, 1))
    racks, loopbacks = np.ones((16, 2, 2), np.float32), np.zeros(0, messages.COUNT)
    awake = messages.Baseline(0.5, 0, racks, loopbacks, hosts, nics[:0], False, {}, nics)
    for told in [awake, awake._replace(seconds=2, idle_s=1.5)] * 6:
        for _ in bench.rounds(told.seconds):
            bench.evidence.mirrors.tallies[bench.number[TOR], messages.DELIVERED] += 1
            bench.evidence.links.table["passed_at"][bench.site.graph.nic_port[nics]] = bench.now
        bench.watch.read("prober-0", told, bench.now)
        found |= noticed(bench)
    assert not found


def with_ambiguous_loss(bench, switch: str) -> int:
    node, lead = bench.number[switch], np.zeros(1, FAULT)[0]
    lead["node"], lead["rate"], lead["events"] = node, 0.01, 100
    aim = Aim(DOWN, 0, side=LOWER)
    bench.watch.trials[node] = Trial(node, Stage.suspect, aim, 0, lead=lead, wait=Wait.rival, promising_since=bench.now)
    for _ in bench.rounds(4):
        report(bench)
    bench.watch.trials[node].lost_at = bench.now
    return node


def test_loss_is_not_called_ambiguous_at_a_switch_that_is_paged_for_it(bench) -> None:
    node = with_ambiguous_loss(bench, "leaf-1-1")
    assert not bench.watch.surveyor.report([node], [], {}, Avoided(), bench.now).notices


@pytest.mark.parametrize(("dying", "is_noticed"), [(0, True), (1 / 4, False)])
def test_loss_is_not_called_ambiguous_if_it_is_no_more_than_a_dead_switchs_losses_that_lack_a_copy(
    bench, dying: float, is_noticed: bool
) -> None:
    """Where packets are sprayed, nothing shows that a lost one went on to the dead switch."""
    with_ambiguous_loss(bench, TOR)
    bench.evidence.mirrors.shares[..., ANY_COPY], bench.evidence.dying[0, 1] = 0.03, dying
    assert (("ambiguous_loss", TOR) in noticed(bench)) == is_noticed


def test_a_neighbours_fault_that_did_not_explain_ambiguous_loss_does_not_end_its_notice(bench) -> None:
    node, fault = with_ambiguous_loss(bench, "leaf-1-1"), np.zeros(1, FAULT)[0]
    fault["rate"] = 0.001
    bench.evidence.known.set(bench.number[TOR], fault)
    assert ("ambiguous_loss", "leaf-1-1") in noticed(bench)
    bench.watch.trials[node].wait = Wait.losses
    assert ("ambiguous_loss", "leaf-1-1") in noticed(bench)


@pytest.mark.parametrize(("seconds", "idle_s", "is_noticed"), [(0.5, 0, True), (0.5, 0.5, False), (40, 39.7, False)])
def test_a_prober_is_not_called_cut_off_by_what_it_knew_before_a_pause(bench, seconds, idle_s, is_noticed) -> None:
    racks, hosts = np.zeros((0, bench.site.classes, 2), np.float32), np.zeros((0, 6), np.int32)
    told = messages.Baseline(seconds, 0, racks, np.zeros(0, messages.COUNT), hosts, np.zeros(0, np.int32), True, {})
    bench.watch.read("prober-0", told._replace(idle_s=idle_s), bench.now)
    assert bool([*Probers(bench.evidence, bench.watch.trials).find(bench.now)]) == is_noticed


@pytest.mark.parametrize("carries", [False, True])
def test_a_link_that_takes_all_loopbacks_is_not_called_shut_while_routed_probes_cross_it(bench, carries) -> None:
    leaf, graph, found = "leaf-1-1", bench.site.graph, set()
    ports = np.flatnonzero((graph.owner == bench.number[leaf]) & (graph.peer == bench.number[TOR]))
    bench.drop(leaf, 1, ahead=TOR)
    for _ in bench.rounds(7):
        bench.send(bench.loopbacks("tor-1-*"), 200, run=2)
        bench.send(bench.to_hosts("tor-1-[023]"), 200, run=2)
        bench.evidence.mirrors.tallies[bench.number[TOR], messages.ROUTED] += 50  # and none dies on its links
        bench.watch.surveyor.traffic.add(ports[:carries], ports[:0], bench.now)
        found |= noticed(bench)
    assert (("link_shut", leaf) in found) != carries


@pytest.mark.parametrize(("lossy", "text"), [("border-0", "only on its link with border-0"), ("border-*", "own NIC")])
def test_a_probers_nic_is_blamed_only_for_loss_on_several_of_its_links(bench, lossy: str, text: str) -> None:
    bench.drop(lossy, 0.1, eats_copy=True)
    bench.probe([["border-0"], ["border-1"]], seconds=1, rate=2400)
    prober, fault = len(bench.site.fabric), np.zeros(1, FAULT)[0]
    fault["node"], fault["rate"] = prober, 0.1
    bench.watch.trials[prober] = Trial(
        prober, Stage.followed, Aim(0, 0), bench.now, faults=[Followed(fault, Aim(DOWN, 0))], lost_at=bench.now
    )
    notices = bench.watch.surveyor.report([], [], {}, Avoided(), bench.now).notices
    assert [text in notice.text for notice in notices if notice.kind == "prober_loss"] == [True]


def test_no_host_is_called_off_in_the_seconds_after_its_tors_mirror_begins_to_lose_most_copies(new_bench) -> None:
    """The tallies still hold copies from before, and some ports' last copies are by then too old."""
    bench = new_bench(hosts_per_tor=20)
    nics, tallies = first_nic(bench) + np.arange(20), bench.evidence.mirrors.tallies[bench.number[TOR]]
    for _ in bench.rounds(8):
        report(bench, tuple(nics))
        tallies[[messages.DELIVERED, messages.UNDELIVERED]] = 51, 15
        bench.evidence.links.table["passed_at"][bench.site.graph.nic_port[nics[6:]]] = bench.now
        assert ("hosts_off", TOR) not in noticed(bench)


def test_replies_that_a_leaf_loses_are_no_loss_at_the_hosts_of_a_tor_that_misses_most_copies(bench) -> None:
    bench.missing |= {TOR: 0.9, "leaf-*": 0.99}
    bench.drop("leaf-*", 0.1, behind=TOR)
    for _ in bench.rounds(6):
        bench.send(bench.to_hosts(TOR), 300, 1)
        assert not bench.watch.surveyor.notices.has_last_hop_loss(bench.now)[bench.number[TOR]]


@pytest.mark.parametrize("is_on_way_in", [False, True])
def test_probes_that_hosts_drop_and_whose_copies_are_missing_are_no_loss_of_their_whole_pod(new_bench, is_on_way_in):
    bench = new_bench(mirror_egress=False, tors_per_pod=2, erspan=1)
    bench.missing["tor-*"] = 0.04
    for large in (False, True):
        bench.probe(bench.to_hosts("tor-1-*"), 0.5, large=large)
    bench.drop("tor-1-*", 0.3 * is_on_way_in, behind="leaf-*", eats_copy=True)
    bench.drop("tor-1-0", 0.9999)
    bench.drop("host", 0.95, behind="tor-1-*")
    for _ in bench.rounds(6):
        report(bench)
        bench.send(bench.to_hosts("tor-1-*"), 400, 1)
        bench.send(bench.loopbacks("tor-1-*"), 200, 1)
    assert (("ambiguous_loss", "tor-1-1") in noticed(bench)) == is_on_way_in
