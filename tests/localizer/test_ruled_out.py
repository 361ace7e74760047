"""An alert lists as ruled out only the causes that the check set against its fault."""

from hopsight.localizer.alerts.events import Events
from hopsight.localizer.inference.patterns import OUTAGE
from hopsight.localizer.search.trial import Aim


def ruled_out(bench) -> dict[str, str]:
    proof = next(iter(bench.named().values()))
    return dict(line.split(": ") for line in Events(bench.evidence).of(proof, Aim(0, 0), bench.now).ruled_out)


def test_hosts_are_ruled_out_but_not_policers_if_no_loopback_was_lost(bench) -> None:
    bench.drop("tor-1-1", 0.002, ahead="host")
    for _ in bench.rounds(1):
        bench.send(bench.to_hosts("tor-1-1"), 200)
    causes = ruled_out(bench)
    assert [*causes] == ["Busy or silent hosts", "Other switches and the probers", "Full queues", "Background loss"]
    assert "far end" not in causes["Other switches and the probers"]


def test_the_far_end_of_a_bad_link_is_not_ruled_out(bench) -> None:
    bench.drop("leaf-0-0", 0.01, ahead="tor-0-0")
    bench.probe(bench.to_hosts("tor-0-*"), rate=48_000)
    assert "unless it is at the far end" in ruled_out(bench)["Other switches and the probers"]


def test_a_queue_that_drops_everything_is_not_ruled_out_for_outages(bench, monkeypatch) -> None:
    bench.drop("tor-1-1", 0.002, ahead="host")
    bench.probe(bench.to_hosts("tor-1-1"))
    named = bench.named()
    monkeypatch.setattr(bench, "named", lambda: named)
    assert "unless" not in ruled_out(bench)["Full queues"]
    next(iter(named.values())).fault["pattern"] = OUTAGE
    assert "unless one drops everything" in ruled_out(bench)["Full queues"]


def test_a_queue_that_is_always_full_and_delays_nothing_is_not_ruled_out(bench) -> None:
    bench.drop("tor-1-1", 0.03, ahead="host")
    bench.probe(bench.to_hosts("tor-1-1"))
    assert "always full" in ruled_out(bench)["Full queues"]
