# CORE4: A page for outages lists probes that the switch's policer dropped

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_listing.py`

**How it showed.** In [a simulated audit](../scarce-copies.md#the-audits-misses-had-other-causes) on seed 9600001, `tor-3-40` lost 1% on its way up, in outages of 2 ms. It also ended at most 6,000 packets of IP-in-IP a second.
Its trial met that policer for the first time, and within a second it was paged for 2.3%. The switch was right, but the wire bore out none of the three listed probes.

**Cause.** Not traced, nor was it shown that the policer took those three. By reading, an overrun policer takes short runs whole, as an outage does, and the fault's own routed losses then satisfy `stopped.is_an_outage`.
It was seen on the branch `large-fleet-weighing`. That weighing had under 20 causes, so main would have weighed it alike.

**Fix.** A policer cuts some runs short, and outages seldom do. Once one such run is among the losses, routed probes are listed before loopbacks, as they are where the policer is known. The test fails without that.

**What is left.** The first rate still counts the policer's drops. The audit's seed was not run again.

**Its test** is built by hand: outages of 2%, and a policer that takes 1% of the loopbacks. The page gives 2.4 to 2.5%, where it gives 1.9% without the policer. Small simulations of the case got no page at all: [TRU20](TRU20.md).

**Since details are [measured](../arms.md).** Once a run of loopbacks has been cut short, or a policer is known, the rate of outages is that of the routed probes alone. The expected failure passes. With too few routed losses the loopbacks still give it.
