"""A fault that is due a page gets one, though its alert began as a warning."""

import math
from collections import Counter, deque
from dataclasses import replace
from itertools import pairwise

import pytest

from hopsight.base.records import AlertEvent, Loss
from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.alerts.alerting import Alerting
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.alerts.writer import AlertWriter
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.experiment.findings import Findings
from hopsight.localizer.inference.experiment.repeats import change_in_loss
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import ACTIVE_S, PRECISE_ODDS
from hopsight.plan.rounds import RACKS, RUN
from hopsight.topology.graph import DOWN, LOWER, UPPER, ports_of
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger

TOR = "tor-3-3"


class Desk:
    """A localizer's alerts, for a ToR that loses 0.1%. It is probed as ordered, but no faster than `most`."""

    def __init__(self, bench, most: float) -> None:
        self.bench, self.ledger, self._calls = bench, MemoryLedger(Agenda(0), lambda at, seal: None), deque()
        self._writer, self._routes = AlertWriter(self, Counter()), bench.to_hosts(TOR)
        self._alerting = Alerting(bench.evidence, bench.watch.trials, Events(bench.evidence), self._writer)
        self._most, self.before_writing = most, lambda event: None
        bench.drop(TOR, 0.001, behind="leaf-*")

    def ask(self, method, *args, then, by=math.inf):
        self._calls.append((method, args, then))

    def run(self, seconds: float) -> None:
        bench = self.bench
        for _ in bench.rounds(seconds):
            self._writer.tick(bench.now)
            self._alerting.adopt(bench.now)
            self._alerting.write(bench.now, is_owner=True)
            while self._calls:
                method, args, then = self._calls.popleft()
                if method == "append_alert":
                    self.before_writing(args[0])
                then(getattr(self.ledger, method)(*args))
            streams = bench.watch.dispatcher.orders([], bench.now).streams
            own = streams[(streams["kind"] == RACKS) & (streams["marked"] > 0)]
            bench.send(self._routes, max(1, round(min(own["runs"] @ own["run"], self._most) / 8 / RUN)))

    def written(self) -> list[tuple[str, str]]:
        return [(event.state, event.severity) for _, event in self.ledger.alerts]


def test_an_all_clear_that_an_acknowledgement_forestalls_needs_no_second_clean_spell(new_bench):
    desk, tried_at = Desk(new_bench(searching=True), most=8000), []

    def acknowledge(event: AlertEvent) -> None:
        if event.state == "resolved" and not tried_at:
            last = desk.ledger.latest_alerts()[TOR]
            desk.ledger.append_alert(last.model_copy(update={"state": "acknowledged", "seq": last.seq + 1}))
        tried_at.extend([desk.bench.now] * (event.state == "resolved"))

    desk.before_writing, bench = acknowledge, desk.bench
    bench.watch.trials.count_afresh(Trial(bench.number[TOR], Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    desk.run(5)
    bench.drops.clear()
    desk.run(42)
    assert desk.written()[-1][0] == "resolved" and len(tried_at) == 2


def test_the_rise_is_written_though_an_acknowledgement_gets_there_first(new_bench):
    desk, rose_at = Desk(new_bench(searching=True), most=1500), []

    def acknowledge(event: AlertEvent) -> None:
        if (event.state, event.severity) == ("updated", "critical") and not rose_at:
            last = desk.ledger.latest_alerts()[TOR]
            desk.ledger.append_alert(last.model_copy(update={"state": "acknowledged", "seq": last.seq + 1}))
            rose_at.append(desk.bench.now)

    desk.before_writing, bench = acknowledge, desk.bench
    bench.watch.trials.count_afresh(Trial(bench.number[TOR], Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    for _ in range(40):
        desk.run(0.5 * (not rose_at))
    desk.run(1)
    assert desk.written() == [("firing", "warning"), ("acknowledged", "warning"), ("updated", "critical")]


def test_a_localizer_that_takes_over_a_warning_goes_on_to_settle_its_severity(new_bench):
    desk = Desk(new_bench(searching=True), most=4000)
    warning = {"state": "firing", "kind": "loss", "severity": "warning", "loss": Loss.measured(7, 7000)}
    desk.ledger.append_alert(AlertEvent(switch=TOR, seq=1, at=0, **warning))
    desk.run(8)
    assert desk.written() == [("firing", "warning"), ("updated", "critical")]


def test_a_warning_that_is_about_to_page_is_not_said_again_for_a_new_kind(new_bench, monkeypatch):
    desk = Desk(new_bench(searching=True), most=1500)
    bench = desk.bench
    monkeypatch.setattr(Events, "kind", lambda *_: "blackhole" if desk.written() else "loss")
    bench.watch.trials.count_afresh(Trial(bench.number[TOR], Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    desk.run(20)
    assert desk.written() == [("firing", "warning"), ("updated", "critical")]
    assert desk.ledger.latest_alerts()[TOR].kind == "blackhole"


def test_a_warning_that_leans_towards_critical_is_not_said_again_though_its_rate_reads_under_half_of_that(
    new_bench, monkeypatch
):
    desk = Desk(new_bench(searching=True), most=1500)
    bench, node = desk.bench, desk.bench.number[TOR]
    monkeypatch.setattr(Events, "kind", lambda *_: "blackhole" if desk.written() else "loss")
    bench.watch.trials.count_afresh(Trial(node, Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    while not desk.written():
        desk.run(0.125)
    bench.watch.trials[node].fault["rate"] = 0.00045
    desk._alerting._tell_kind(bench.watch.trials[node], desk.ledger.latest_alerts()[TOR], bench.now)
    desk.run(0.125)
    assert ("updated", "warning") not in desk.written()


def paged(bench, most: float) -> Desk:
    """A desk that has paged for a ToR that loses 0.1%, and lost 0.35% more until then."""
    desk = Desk(bench, most)
    bench.drop(TOR, 0.0035, behind="leaf-*")
    bench.watch.trials.count_afresh(Trial(bench.number[TOR], Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    while not desk.written():
        desk.run(0.125)
    bench.drops.pop()
    return desk


def paged_for(bench, rate: float) -> Desk:
    desk = Desk(bench, 24_000)
    bench.drops[:] = [bench.drops[0]._replace(rate=rate)]
    bench.watch.trials.count_afresh(Trial(bench.number[TOR], Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    while not desk.written():
        desk.run(0.125)
    return desk


def falls_of(desk: Desk) -> list[float]:
    """The rates that were told as under half of the one before."""
    rates = [event.loss.estimate for _, event in desk.ledger.alerts]
    return [rate for before, rate in pairwise(rates) if rate < before / 2]


def test_a_neighbours_black_hole_does_not_change_the_kind_of_a_fault_that_has_long_been_gone(new_bench, monkeypatch):
    desk = paged(new_bench(searching=True), most=24_000)
    bench = desk.bench
    bench.drops.clear()
    desk.run(21)
    written, trial = desk.written(), bench.watch.trials[bench.number[TOR]]
    monkeypatch.setattr(Events, "kind", lambda *_: "blackhole")
    trial.lost_at = bench.now  # as by a few probes that the next switch ate with their copies
    desk.run(1)
    assert desk.written() == written


@pytest.mark.parametrize("most", [24_000, 2000])
def test_a_rate_that_was_far_too_high_is_put_right_in_ten_seconds(new_bench, most: int) -> None:
    """A page rests on a few losses, which may have come close together by chance."""
    for seed in range(4):
        desk = paged(new_bench(searching=True, seed=seed), most)
        desk.run(10)
        assert 0.001 / 4 < desk.ledger.latest_alerts()[TOR].loss.estimate < 4 * 0.001


def test_the_probes_behind_a_rate_that_was_taken_back_do_not_raise_it_again(new_bench) -> None:
    for seed in range(8):
        desk = paged(new_bench(searching=True, seed=seed), 2000)
        desk.run(10)
        rates = [event.loss.estimate for _, event in desk.ledger.alerts]
        assert all(later < 2 * rate for rate, later in pairwise(rates)), (seed, rates)


def warned(bench) -> Desk:
    """A desk that has warned of a ToR that has lost 0.05% until then."""
    desk = Desk(bench, most=5000)
    bench.drops[:] = [bench.drops[0]._replace(rate=rate) for rate in (1e-4, 4e-4)]
    bench.watch.trials.count_afresh(Trial(bench.number[TOR], Stage.quiet, Aim(DOWN, 0), bench.now), bench.now)
    while not desk.written():
        desk.run(0.125)
    assert desk.written() == [("firing", "warning")]
    desk._most = 48_000
    return desk


@pytest.mark.parametrize(("rate", "is_told"), [(1e-4, True), (2e-6, False)], ids=["it goes on", "it has ended"])
def test_a_warnings_rate_is_put_right_only_while_its_loss_goes_on(new_bench, rate: float, is_told: bool) -> None:
    for seed in range(3):
        desk = warned(new_bench(searching=True, seed=seed))
        desk.bench.drops[:] = [desk.bench.drops[0]._replace(rate=rate)]
        desk.run(8)
        assert (desk.ledger.latest_alerts()[TOR].loss.estimate < 3e-4) == is_told


@pytest.mark.parametrize("lasts_s", [0.5, 2])
def test_the_end_of_a_fault_is_not_told_as_a_lower_rate(new_bench, lasts_s: float) -> None:
    desk = paged(new_bench(searching=True), 24_000)
    desk.run(lasts_s)
    desk.bench.drops.clear()
    desk.run(12)
    assert desk.ledger.latest_alerts()[TOR].loss.estimate > 0.001 / 2


@pytest.mark.parametrize("most", [24_000, 2000])
def test_the_background_that_follows_a_fault_is_not_told_as_a_lower_rate(new_bench, most: int) -> None:
    for seed in range(6):
        desk = paged(new_bench(searching=True, seed=seed), most)
        desk.bench.drop(TOR, 0.0035, behind="leaf-*")
        desk.run(0.5 * seed)
        desk.bench.drops.clear()
        desk.bench.drop(TOR, 2e-5, behind="leaf-*")
        desk.run(15)
        assert desk.ledger.latest_alerts()[TOR].loss.estimate > 0.0045 / 4


@pytest.mark.parametrize(("later", "updates"), [(0.03, 0), (0.002, 1)])
def test_only_a_rate_that_is_far_lower_is_told_and_only_once(new_bench, later: float, updates: int) -> None:
    desk = paged_for(new_bench(searching=True), 0.05)
    desk.bench.drops[:] = [desk.bench.drops[0]._replace(rate=later)]
    desk.run(9)
    assert len(falls_of(desk)) == updates


def test_the_rate_of_a_fault_that_eats_its_copies_allows_for_those_that_the_hop_before_misses(bench):
    bench.missing["spine-*"] = 0.6
    bench.drop("leaf-0-0", 0.001, behind="spine-*", eats_copy=True)
    bench.probe(bench.loopbacks("leaf-*-0"), seconds=10, rate=48_000)
    rows, node = bench.rows_near("leaf-0-0"), bench.number["leaf-0-0"]
    assert best_weighing(bench.evidence.known, node, rows).fault["rate"] > 0.0007


def test_an_alert_that_is_taken_over_lists_no_probe_of_the_switchs_last(new_bench, monkeypatch):
    desk = Desk(new_bench(searching=True), most=24_000)
    bench, node = desk.bench, desk.bench.number[TOR]
    bench.watch.trials.count_afresh(Trial(node, Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    desk.run(2)
    first = desk.ledger.latest_alerts()[TOR]
    bench.drops.clear()
    desk.ledger.append_alert(first.model_copy(update={"state": "resolved", "seq": first.seq + 1}))
    desk.run(2 * ACTIVE_S + 2)
    assert node not in bench.watch.trials
    desk.ledger.append_alert(first.model_copy(update={"seq": first.seq + 2, "evidence": []}))  # another localizer's
    monkeypatch.setattr(Events, "kind", lambda *_: "blackhole")
    desk.run(2)
    assert not desk.ledger.latest_alerts()[TOR].evidence


def test_a_chip_is_not_taken_back_by_proofs_that_only_lean_towards_it(new_bench):
    desk, spine = Desk(new_bench(), most=0), "spine-0-0"
    bench, node = desk.bench, desk.bench.number[spine]
    bench.drops.clear()
    graph = bench.site.graph
    for port in ports_of(graph, node, LOWER):
        bench.drop(spine, 0.01 * (graph.chip[port] == 1), behind=bench.site.name_of(graph.peer[port]))
    bench.probe(bench.loopbacks("spine-0-*"))
    proof = bench.verdict(spine)
    trial = bench.watch.trials[node] = Trial(
        node, Stage.proved, Aim(DOWN, 0), bench.now, faults=[Followed(proof.fault, Aim(DOWN, 0))]
    )
    for odds in (3 * PRECISE_ODDS, *[1.5 * PRECISE_ODDS] * 3):
        proof.fault["precise"], trial.proof, trial.lost_at = odds, replace(proof, at=bench.now), bench.now
        desk.run(0.25)
    assert [event.chip for _, event in desk.ledger.alerts] == [1]


@pytest.mark.parametrize(("odds", "peers"), [(1.5, ["leaf-1-0"]), (3, ["leaf-1-0", None])])
def test_a_link_is_not_taken_back_by_proofs_that_only_lean_towards_its_chip(
    new_bench, odds: float, peers: list
) -> None:
    """The alert would then name neither."""
    desk, spine = Desk(new_bench(), most=0), "spine-0-0"
    bench, node, graph = desk.bench, desk.bench.number[spine], desk.bench.site.graph
    bench.drops.clear()
    for port in ports_of(graph, node, LOWER):
        bench.drop(spine, 0.01 * (graph.chip[port] == 1), behind=bench.site.name_of(graph.peer[port]))
    bench.probe(bench.loopbacks("spine-0-*"))
    proof = bench.verdict(spine)
    link = {"peer": "leaf-1-0", "kind": "loss", "severity": "critical", "loss": Loss.measured(100, 10_000)}
    desk.ledger.append_alert(AlertEvent(switch=spine, seq=1, at=0, state="firing", **link))
    desk.run(1)
    trial = bench.watch.trials[node] = Trial(
        node, Stage.proved, Aim(DOWN, 0), bench.now, faults=[Followed(proof.fault, Aim(DOWN, 0))]
    )
    for _ in range(3):
        proof.fault["precise"], trial.lost_at = odds * PRECISE_ODDS, bench.now
        trial.proof = replace(proof, at=bench.now)
        desk.run(0.25)
    assert [event.peer for _, event in desk.ledger.alerts] == peers


@pytest.mark.parametrize("is_on_chip", [True, False])
def test_a_new_owner_does_not_narrow_a_chips_alert_to_the_link_by_which_it_follows_it(new_bench, is_on_chip) -> None:
    desk, spine, leaf = Desk(new_bench(), most=0), "spine-0-0", "leaf-1-0"
    bench, node = desk.bench, desk.bench.number[spine]
    bench.drops.clear()
    bench.drop(spine, 0.01, behind=leaf)
    bench.probe(bench.loopbacks("spine-0-*"), rate=48_000)
    proof = bench.verdict(spine)
    chip = int(bench.site.graph.chip[proof.fault["port"]] ^ (not is_on_chip))
    said = {"chip": chip, "kind": "loss", "severity": "critical", "loss": Loss.measured(100, 10_000)}
    desk.ledger.append_alert(AlertEvent(switch=spine, seq=1, at=0, state="firing", **said))
    desk.run(1)
    trial = bench.watch.trials[node] = Trial(
        node, Stage.proved, Aim(DOWN, 0), bench.now, faults=[Followed(proof.fault, Aim(DOWN, 0))]
    )
    for _ in range(3):
        trial.proof, trial.lost_at = replace(proof, at=bench.now), bench.now
        desk.run(0.25)
    assert [event.peer for _, event in desk.ledger.alerts] == ([None] if is_on_chip else [None, leaf])


def test_total_loss_does_not_go_to_and_fro_between_two_true_kinds(new_bench, monkeypatch):
    desk = Desk(new_bench(), most=0)
    bench, node = desk.bench, desk.bench.number[TOR]
    bench.drop(TOR, 0.01, behind="leaf-*")
    bench.probe(bench.to_hosts(TOR), 1)
    proof = bench.verdict(TOR)
    proof.fault["rate"] = 1
    trial = bench.watch.trials[node] = Trial(
        node, Stage.proved, Aim(DOWN, 0), bench.now, faults=[Followed(proof.fault, Aim(DOWN, 0))]
    )
    for kind in ("blackhole", "loss", "loss", "blackhole", "loss", "loss"):
        monkeypatch.setattr(Events, "kind", lambda *_, kind=kind: kind)
        trial.proof, trial.lost_at = replace(proof, at=bench.now), bench.now
        desk.run(0.25)
    assert [event.kind for _, event in desk.ledger.alerts] == ["blackhole"]


@pytest.mark.parametrize(("lasts_s", "states"), [(0.5, ["firing"]), (1.25, ["firing"]), (2, ["firing", "updated"])])
def test_the_last_losses_of_a_fault_that_has_ended_are_not_told_as_a_fall(new_bench, lasts_s: float, states) -> None:
    """News of them comes late, so they are in the next count too."""
    desk = paged_for(new_bench(searching=True), 0.05)
    desk.bench.drops[:] = [desk.bench.drops[0]._replace(rate=0.005)]
    for _ in range(round(8 * lasts_s)):
        desk.bench.send(desk.bench.to_hosts(TOR), 40)
        desk.run(0.125)
    desk.bench.drops.clear()
    desk.run(3)
    assert len(falls_of(desk)) == len(states) - 1


@pytest.mark.parametrize(("has_damage", "kinds"), [(True, ["corruption"]), (False, ["corruption", "loss"])])
def test_corruption_is_not_taken_back_while_some_probes_are_still_seen_damaged(
    new_bench, monkeypatch, has_damage: bool, kinds: list[str]
) -> None:
    """Probes that are damaged after their last copy are only seen to be lost, and may be most of those listed."""
    desk = Desk(new_bench(), most=0)
    bench, node = desk.bench, desk.bench.number[TOR]
    bench.drop(TOR, 0.01, behind="leaf-*")
    bench.probe(bench.to_hosts(TOR), 1)
    assert not bench.verdict(TOR).has_damage
    logged = bench.evidence.log.since(0)
    logged["loss"]["flags"][::5] |= CORRUPTED * has_damage
    proof = bench.verdict(TOR)
    trial = bench.watch.trials[node] = Trial(
        node, Stage.proved, Aim(DOWN, 0), bench.now, faults=[Followed(proof.fault, Aim(DOWN, 0))]
    )
    for kind in ("corruption", "loss", "loss", "loss"):
        monkeypatch.setattr(Events, "kind", lambda *_, kind=kind: kind)
        trial.proof, trial.lost_at = replace(proof, at=bench.now), bench.now
        desk.run(0.25)
    assert [event.kind for _, event in desk.ledger.alerts] == kinds


@pytest.mark.parametrize(("silent_s", "is_down"), [(2, False), (ACTIVE_S + 1, True)])
def test_a_tor_that_eats_one_class_is_not_called_down_between_two_turns_of_the_census(new_bench, silent_s, is_down):
    desk = Desk(new_bench(), most=0)
    bench, node, desk._routes = desk.bench, desk.bench.number[TOR], desk.bench.to_hosts("tor-0-0")
    routes = bench.to_hosts("tor-3-*") + bench.loopbacks("tor-3-*")
    bench.probe(routes, 1)
    bench.drops[:] = [bench.drops[0]._replace(rate=1, eats_copy=True)]
    bench.probe(routes, 4, run=2)
    proof, evidence = bench.verdict(TOR), bench.evidence
    said = Events(evidence).of(proof, Aim(DOWN, 0), bench.now)
    desk.ledger.append_alert(said.model_copy(update={"kind": "loss", "traffic_class": "storage", "seq": 1}))
    desk.run(0.5)
    evidence.links.table["passed_at"][ports_of(bench.site.graph, node)] = bench.now - silent_s - 1
    evidence.mirrors.passed_at[node] = bench.now - silent_s
    bench.watch.trials[node].lost_at, desk._alerting._proofs[node] = bench.now, proof
    desk.run(0.25)
    assert (desk.ledger.latest_alerts()[TOR].kind == "down") == is_down


@pytest.mark.parametrize(("later_losses", "is_told"), [(2, False), (6, True)])
def test_a_faults_last_losses_are_not_averaged_with_the_strays_after_its_end(bench, later_losses, is_told) -> None:
    bench.drop(TOR, 0.014, behind="leaf-*")
    bench.probe(routes := bench.to_hosts(TOR), 1, rate=2000)
    fault = bench.verdict(TOR).fault
    for _ in range(later_losses):
        bench.drops.clear()
        bench.probe(routes, 0.5, rate=1800)
        bench.drop(TOR, 1, behind="leaf-*")
        bench.send(routes, 1, 1)
    assert (Findings(bench.evidence, fault, bench.now).rate.loss.estimate < 0.014 / 2.5) == is_told


def test_a_localizer_that_takes_over_a_black_hole_takes_it_back_only_after_repeats_of_its_own(new_bench):
    """The flows that survive at first may be those of other faults, which it has not yet proved."""
    desk = Desk(new_bench(searching=True), most=24_000)
    bench, page = desk.bench, {"state": "firing", "kind": "blackhole", "severity": "critical"}
    bench.drop(TOR, 0.02, behind="leaf-*")
    desk.ledger.append_alert(AlertEvent(switch=TOR, seq=1, at=0, loss=Loss.measured(20, 1000), **page))
    desk.run(0.5)
    bench.lose_unmarked(bench.to_hosts(TOR), 20)
    desk.run(4)
    assert desk.ledger.latest_alerts()[TOR].kind == "blackhole"
    for _ in range(10):  # no flow dies again
        bench.lose_unmarked(bench.to_hosts(TOR), 2)
        desk.run(1)
    assert desk.ledger.latest_alerts()[TOR].kind == "loss"


@pytest.mark.parametrize(("then", "kind"), [("queue", "congestion"), ("random", "loss")])
def test_congestion_is_told_only_if_fresh_probes_show_it_again(new_bench, then: str, kind: str):
    """In a count that spans its pauses, flapping loss clusters in a few runs as a full queue's does."""
    desk = Desk(new_bench(searching=True), most=24_000)
    bench, trial = desk.bench, Trial(desk.bench.number[TOR], Stage.suspect, Aim(DOWN, 0), desk.bench.now)
    bench.drops = [bench.drops[0]._replace(rate=0.07, shape="queue")]
    bench.watch.trials.count_afresh(trial, bench.now)
    for _ in range(80):
        desk.run(0.125 * (trial.proof is None))
    assert trial.proof and Events(bench.evidence).kind(trial.proof, 0, bench.now) == "congestion"
    bench.drops = [bench.drops[0]._replace(shape=then)]
    desk.run(6)
    assert desk.ledger.alerts[0][1].kind == kind


@pytest.mark.parametrize("has_replies", [True, False])
def test_loopbacks_that_a_tor_refuses_raise_no_page_while_its_replies_get_home(bench, has_replies):
    """A fault that is over has left its uplinks reading as dead."""
    bench.drop(TOR, 0.1, behind="leaf-*", ahead="leaf-*")
    bench.probe(bench.loopbacks("tor-3-*"))
    node, proof, desk = bench.number[TOR], bench.verdict(TOR), Desk(bench, most=0)
    uplinks, links = ports_of(bench.site.graph, node, UPPER), bench.evidence.links.table
    proof.rows["is_on_dead_link"], links["state"][uplinks], links["passed_at"][uplinks] = True, State.dead, 0
    bench.evidence.links.review = lambda *_: None
    bench.evidence.baselines.answered_at[node] = bench.now if has_replies else 0
    bench.watch.trials[node] = Trial(
        node,
        Stage.proved,
        Aim(DOWN, 0),
        bench.now,
        faults=[Followed(proof.fault, Aim(DOWN, 0))],
        proof=proof,
        lost_at=bench.now,
    )
    desk.run(1)
    assert desk.written() == ([] if has_replies else [("firing", "critical")])


@pytest.mark.parametrize("shape", [{"pods": 26, "tors_per_pod": 40}, {}], ids=["large", "small"])
def test_a_fault_that_was_proved_just_as_its_mirror_went_dark_is_paged_once_that_is_back(new_bench, shape: dict):
    desk = Desk(bench := new_bench(searching=True, **shape), 24_000)
    routes, trials, tor = bench.to_hosts(TOR), bench.watch.trials, bench.number[TOR]
    for _ in bench.rounds(0.25):
        bench.lose_unmarked(routes, 8)
    for _ in bench.rounds(5):
        if trials[tor].stage is Stage.followed:
            break
        bench.send(routes, 125)
    bench.missing[TOR] = 1
    bench.probe(routes, 0.25)
    trials[tor].proof = replace(trials[tor].proof, is_covered=False)
    desk.run(0.75)
    assert not desk.written()
    bench.missing.clear()
    desk.run(3)
    assert desk.written()[:1] == [("firing", "critical")]


@pytest.mark.parametrize("has_eased", [False, True])
def test_a_rate_has_not_fallen_because_fewer_of_the_probes_are_large(bench, has_eased: bool) -> None:
    routes, node = bench.to_hosts(TOR), bench.number[TOR]
    bench.drop(TOR, 0.05, behind="leaf-*", large_only=True)
    bench.drop(TOR, 0.005, behind="leaf-*")
    for _ in bench.rounds(1):
        bench.send(routes, 40, large=True)
        bench.send(routes, 20)
    told = Events(bench.evidence).of(bench.verdict(TOR), Aim(DOWN, 0), bench.now)
    bench.now += 2 * ACTIVE_S
    bench.evidence.places.forget(node)
    bench.evidence.history.counted_since[node] = bench.now
    first_row, bench.drops[1] = bench.evidence.log.end, bench.drops[1]._replace(rate=0.001 if has_eased else 0.005)
    bench.probe(routes)
    later = Events(bench.evidence).of(bench.verdict(TOR, since=first_row), Aim(DOWN, 0), bench.now)
    assert later.loss.estimate < told.loss.estimate / 4
    assert (change_in_loss(told, later) < 1 / 2) == has_eased


def test_a_rate_that_a_second_count_has_borne_out_is_not_cut_by_a_few_slow_losses(new_bench) -> None:
    for seed in range(3):
        desk = Desk(new_bench(searching=True, seed=seed), most=8000)
        bench, trial = desk.bench, Trial(desk.bench.number[TOR], Stage.suspect, Aim(DOWN, 0), desk.bench.now)
        bench.watch.trials.count_afresh(trial, bench.now)
        for rate in [0.001] * 16 + [0.00025] * 9:
            bench.drops[0] = bench.drops[0]._replace(rate=rate)
            trial.move(Stage.proved if trial.fault is not None else trial.stage, bench.now)
            desk.run(0.5)
        assert desk.written() == [("firing", "critical")], seed


def test_a_kind_whose_evidence_is_at_the_bar_does_not_go_to_and_fro(new_bench, monkeypatch) -> None:
    desk = Desk(new_bench(), most=0)
    bench, node = desk.bench, desk.bench.number[TOR]
    bench.drop(TOR, 0.05, behind="leaf-*")
    bench.probe(bench.to_hosts(TOR), 1)
    proof = bench.verdict(TOR)
    trial = bench.watch.trials[node] = Trial(
        node, Stage.proved, Aim(DOWN, 0), bench.now, faults=[Followed(proof.fault, Aim(DOWN, 0))]
    )
    for kind in (["blackhole"] * 3 + ["loss"] * 3) * 4:
        monkeypatch.setattr(Events, "kind", lambda *_, kind=kind: kind)
        trial.proof, trial.lost_at = replace(proof, at=bench.now), bench.now
        desk.run(0.25)
    assert [event.kind for _, event in desk.ledger.alerts] == ["blackhole", "loss", "blackhole"]
