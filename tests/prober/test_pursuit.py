from hopsight.messages import Order
from hopsight.plan import Burst, Flow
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
