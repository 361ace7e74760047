"""Which lost probes an alert lists."""

import numpy as np

from hopsight.localizer.inference import listing

TOR = "tor-1-1"


def test_in_a_large_fleet_they_are_of_different_moments(bench, monkeypatch):
    monkeypatch.setattr(listing, "LARGE_FLEET", 10)
    bench.drop(TOR, 0.001, ahead="leaf-*")
    bench.probe(bench.to_hosts(TOR) * 4 + bench.loopbacks("tor-1-*"), seconds=1.5, rate=60_000)
    times = bench.verdict(TOR).rows["at"]
    assert len(np.unique(times)) == len(times) >= 3
