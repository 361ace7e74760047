"""The probes for the servers on a prober's own ToR."""

from collections import Counter
from pathlib import Path

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.base.controls import Controls, Rule
from hopsight.plan.restriction import Restriction
from hopsight.plan.rounds import Plan
from hopsight.plan.site import Site
from hopsight.prober.upper_hosts import ROUND_S, UpperHosts
from hopsight.topology.load import load_fabric

FABRIC = load_fabric(Path(__file__).parents[2] / "drills" / "topologies" / "probers-in-racks.yaml")


def rates_from(prober: int, *rules: dict, nic_cap: int = 2000) -> dict[str, float]:
    """A second, by host, as a reader of the stored plan works them out."""
    site = Site.of(FABRIC, Promise(), Probing(nic_cap=nic_cap), bytes(32))
    restriction = Restriction.of(FABRIC, Controls(rules=tuple(Rule(by="test", at=0, **rule) for rule in rules)))
    segments = UpperHosts(site, prober, 0).segments(restriction, FABRIC.prober_names, float)
    plan = Plan(prober, segments, topology=FABRIC.fingerprint)
    assert plan.fits(FABRIC, site.graph)
    nics = Counter(plan.probes(site.routing, np.arange(plan.count))["nic"].tolist())
    return {FABRIC.target_host[nic]: probes / ROUND_S for nic, probes in nics.items()}


@pytest.mark.parametrize("prober", [0, 1])
def test_each_prober_takes_those_beside_it_and_keeps_the_cap(prober: int) -> None:
    rates = rates_from(prober, nic_cap=200)
    assert rates.keys() == {f"srv{prober + 1}-1-{number}" for number in range(1, 5)}
    assert all(50 < rate <= 100 for rate in rates.values())


def test_the_operators_rules_hold_for_them() -> None:
    host = {"scope": "host", "name": "srv1-1-2"}
    assert rates_from(0, host | {"kind": "exclude"}).keys() == {"srv1-1-1", "srv1-1-3", "srv1-1-4"}
    assert rates_from(0, host | {"kind": "limit", "limit": 100})["srv1-1-2"] <= 50
    assert rates_from(0, {"scope": "rack", "name": "tor1-1", "kind": "exclude"}) == {}
