"""A switch's fault may first show on one link, and be named from the sound end."""

import math
from collections import Counter
from dataclasses import replace

import pytest

from hopsight.localizer.alerts.alerting import Alerting
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.alerts.writer import AlertWriter
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.topology.graph import DOWN
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger

LEAF, TOR = "leaf-0-0", "tor-0-0"


class Desk:
    """Writes the alerts for the proofs that a test asks for."""

    def __init__(self, bench, ledger: MemoryLedger | None = None) -> None:
        self.bench, self.ledger, self._calls = bench, ledger or MemoryLedger(Agenda(0), lambda at, seal: None), []
        self._writer = AlertWriter(self, Counter())
        self._alerting = Alerting(bench.evidence, bench.watch.trials, Events(bench.evidence), self._writer)
        self.write()

    def ask(self, method, *args, then, by=math.inf):
        self._calls.append((method, args, then))

    def prove(self, switch: str, proof) -> None:
        bench, aim = self.bench, Aim(DOWN, 0)
        trial = Trial(bench.number[switch], Stage.followed, aim, bench.now, faults=[Followed(proof.fault, aim)])
        trial.proof, trial.lost_at, bench.watch.trials[trial.node] = proof, bench.now, trial
        bench.evidence.known.set(trial.node, proof.fault)
        self.write()

    def write(self) -> None:
        for _ in range(3):
            self._writer.tick(self.bench.now)
            self._alerting.write(self.bench.now, is_owner=True)
            while self._calls:
                method, args, then = self._calls.pop(0)
                then(getattr(self.ledger, method)(*args))


@pytest.mark.parametrize(
    ("later_s", "leaf_loses", "is_ended"),
    [(1, 0.05, True), (20, 0.05, False), (1, 0.003, False)],
    ids=["the same fault", "a later one", "a quieter one"],
)
def test_a_links_alert_ends_when_its_far_end_is_alerted_for_the_same_losses(new_bench, later_s, leaf_loses, is_ended):
    bench, other = new_bench(), new_bench()
    bench.drop(LEAF, 0.05, ahead=TOR)
    other.drop(LEAF, leaf_loses, ahead="tor-*")
    for each in (bench, other):
        each.probe(each.to_hosts("tor-0-*"), rate=48_000)
    desk = Desk(bench)
    desk.prove(TOR, bench.verdict(TOR))
    bench.now += later_s
    desk.prove(LEAF, replace(other.verdict(LEAF), at=bench.now))
    alerts = desk.ledger.latest_alerts()
    assert (alerts[LEAF].state, alerts[LEAF].peer, alerts[TOR].peer) == ("firing", None, LEAF)
    assert (alerts[TOR].state == "resolved" and LEAF in alerts[TOR].note) == is_ended


def test_a_localizer_that_takes_over_does_not_page_a_link_from_its_other_end(bench):
    bench.drop(LEAF, 0.05, ahead=TOR)
    bench.probe(bench.to_hosts("tor-0-*"), rate=48_000)
    proofs, first = bench.named(), Desk(bench)
    first.prove(TOR, proofs[TOR])
    bench.watch.trials.clear()
    Desk(bench, first.ledger).prove(LEAF, proofs[LEAF])
    assert [(event.switch, event.peer) for _, event in first.ledger.alerts] == [(TOR, LEAF)]


def test_a_link_that_is_proved_from_both_ends_in_one_pass_pages_once(bench):
    bench.drop(LEAF, 0.05, ahead=TOR)
    bench.probe(bench.to_hosts("tor-0-*"), rate=48_000)
    proofs, desk = bench.named(), Desk(bench)
    write, desk.write = desk.write, lambda: None
    for end in (LEAF, TOR):
        desk.prove(end, proofs[end])
    write()
    assert [{event.switch, event.peer} for _, event in desk.ledger.alerts] == [{LEAF, TOR}]


def test_after_maintenance_only_losses_from_after_its_end_raise_an_alert(bench):
    bench.drop(LEAF, 0.05, ahead="tor-*")
    bench.probe(bench.to_hosts("tor-0-*"), rate=48_000)
    desk = Desk(bench)
    desk._writer.maintenance = {LEAF}
    desk.write()
    desk._writer.maintenance = set()
    desk.prove(LEAF, bench.verdict(LEAF))
    assert not desk.ledger.alerts
    bench.probe(bench.to_hosts("tor-0-*"), seconds=1, rate=48_000)
    desk.prove(LEAF, bench.verdict(LEAF))
    assert [event.switch for _, event in desk.ledger.alerts] == [LEAF]
