"""What keeps a flood of leads from taking a new fault's turn."""

from random import Random

from hopsight.plan import Burst, Flow
from hopsight.prober.known import KnownFaults
from hopsight.prober.purse import CONFIRMED, URGENT, Purse
from hopsight.topology.routes import climb

BURSTS = [Burst(Flow(20000, 8, 0), 1000)]


def bursts_paid(purse: Purse, reserve: float, ordered: bool = False) -> int:
    return next(paid for paid in range(10_000) if not purse.pay(BURSTS, reserve, ordered))


def test_leads_cannot_spend_what_cross_checks_need(site):
    purse = Purse(site.rates, probers=2)
    purse.probes.level = purse.probes.capacity = 1e9
    assert 0 < bursts_paid(purse, CONFIRMED) <= bursts_paid(purse, URGENT, ordered=True)


def test_a_known_fault_explains_a_gap_only_where_it_fits(site):
    back = climb(site.fabric, site.fabric.first_tor, Random(0))
    tor, leaf, *_ = back
    other_leaf = next(switch for switch in site.fabric.above[tor] if switch != leaf)
    path = [-1 if switch == leaf else switch for switch in (*back[::-1], *back)]
    assert KnownFaults(site.fabric, [(leaf, 0.01)]).explains_loss(path)
    assert not KnownFaults(site.fabric, [(other_leaf, 0.01)]).explains_loss(path)
