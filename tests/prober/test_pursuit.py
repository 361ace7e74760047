import numpy as np

from hopsight.messages import Order
from hopsight.plan import TRACER_TAG, Burst, Flow
from hopsight.prober.known import KnownFaults
from hopsight.prober.pursuit import Pursuit


def test_a_case_that_drags_on_leaves_room_for_a_new_lead(site):
    pursuit, lead = Pursuit(site.fabric, site.rates, site.promise.loss, seed=0), Flow(30000, 8, 1)
    for _ in range(500):
        pursuit.order(Order([Burst(Flow(20000, 8, 0), 1000, tag=1)], dragging=True), now=1.0)
    pursuit.suspect(lead, now=1.0, loss=site.promise.loss)
    assert lead in [burst.flow for focus in pursuit.next_rounds(now=1.0) for burst in focus.bursts]


def test_a_short_burst_does_not_take_the_turn_of_a_long_one_to_the_same_rack(site):
    pursuit = Pursuit(site.fabric, site.rates, site.promise.loss, seed=0)
    for now, loss in ((1.0, 1.0), (1.05, 0.02), (1.1, site.promise.loss)):
        pursuit.suspect(Flow(30000, 8, 1), now, loss)
        assert pursuit.next_rounds(now)


def test_a_lead_with_gaps_in_its_path_is_traced_again_and_so_put_down_to_a_known_fault(site):
    fabric, pursuit = site.fabric, Pursuit(site.fabric, site.rates, site.promise.loss, seed=0)
    tor = int(fabric.nic_switch[1])
    leaf = fabric.above[tor][0]
    spine = fabric.above[leaf][0]
    pursuit.known = KnownFaults(fabric, [(spine, 0.001)])
    pursuit.suspect(Flow(30000, 8, 1), now=1.0)
    (lead,) = {id(lead): lead for lead in pursuit.next_rounds(now=1.0)[0].leads.values()}.values()
    pursuit.learn(lead, np.arange(4000) % 1000 > 0, [-1, -1, -1, tor, tor, -1, -1, -1])
    assert [burst.tag for burst in pursuit.next_rounds(now=1.1)[0].bursts] == [TRACER_TAG]
    pursuit.retraced(lead, [-1, spine, -1, -1, -1, -1, -1, -1])
    pursuit.next_rounds(now=1.2)
    assert lead.path[:4] == [-1, spine, -1, tor]
    assert pursuit.counters["leads_explained"] and not pursuit.counters["leads_marked"]


def test_a_lead_that_comes_just_after_another_at_its_rack_waits_for_its_turn(site):
    pursuit, second = Pursuit(site.fabric, site.rates, site.promise.loss, seed=0), Flow(30001, 8, 1)
    pursuit.suspect(Flow(30000, 8, 1), 1.0, site.promise.loss)
    assert pursuit.next_rounds(now=1.0)
    pursuit.suspect(second, 1.1, site.promise.loss)
    assert not pursuit.next_rounds(now=1.1)
    assert second in [burst.flow for focus in pursuit.next_rounds(now=1.25) for burst in focus.bursts]
