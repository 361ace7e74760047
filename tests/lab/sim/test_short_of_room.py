"""While the ledger is short of room for outcomes, probers send less, and what hopsight says stays true."""

from types import SimpleNamespace

from hopsight.prober.errands import Errands
from hopsight.prober.prober import Prober
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1, "hosts_per_tor": 12}
SHORT_FROM, FAULT_AT, SHORT_UNTIL, END = 8, 22, 34, 50


def test_probers_send_a_fraction_still_page_and_go_back_to_their_rate(monkeypatch):
    errands, tick = dict[Prober, Errands](), Prober.tick

    def tick_with_errands(prober: Prober, received: list) -> float:
        def ask(method: str, *_: object, then) -> None:
            then(SHORT_FROM <= prober._wire.now() - ZERO < SHORT_UNTIL if method == "is_short_of_room" else [])

        errands[prober] = errands.get(prober) or Errands("prober", SimpleNamespace(ask=ask))
        errands[prober].tick(prober, prober._wire.now())
        return tick(prober, received)

    monkeypatch.setattr(Prober, "tick", tick_with_errands)
    fault = {"at": FAULT_AT, "kind": "loss", "switch": "tor-0-1", "rate": 0.01, "direction": "down"}
    simulation = Simulation(Scenario.model_validate({"duration": END, "fabric": FABRIC, "events": [fault]}))
    doubted = dict[float, set[str]]()

    def watch(at: float, picture) -> None:
        report = picture.report()
        doubted[at] = {*report.partial, *report.unobserved, *report.faulty}

    simulation.run(watch)

    def rate(start: float, end: float) -> float:
        return sum(seal.intent.count for at, seal in simulation.seals if start <= at < end) / (end - start)

    assert 5 * rate(SHORT_FROM + 6, FAULT_AT) < min(rate(4, SHORT_FROM), rate(SHORT_UNTIL + 6, END))
    assert {event.switch for _, event in simulation.ledger.alerts} == {"tor-0-1"}
    assert FAULT_AT < simulation.ledger.alerts[0][0] - ZERO < FAULT_AT + 10
    assert "tor-1-0" in doubted[FAULT_AT] and "tor-1-0" not in doubted[END]
