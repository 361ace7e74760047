# TRU20: Outages on the way up are not paged at a ToR that polices IP-in-IP

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_still_missed.py::test_outages_on_the_way_up_at_such_a_tor_are_paged_in_time_on_other_seeds_too`
- **Found by:** an attempt to repeat [CORE4](CORE4.md) in a small fabric

**How it shows.** A ToR ends at most 6,000 packets of IP-in-IP a second, and loses 3% on its way up in outages of 2 ms. Nothing else is wrong. At `9ffa64ad` there was no alert in 13 s on seeds 65400000-2, by the rules for a small fleet or a large one.
Without the policer the same seeds page after 1.0 to 1.2 s.

**Cause.** On seed 83400021 the ToR's limit, which is 6,000, was read as 1,467, then 282, 85 and 53 within 0.4 s of the fault's start: each time a few pairs of loopbacks lost their second probe. Why they did was not traced.
With so low a limit no loopback tests it, and its lost replies must be told from one uplink's. With two uplinks the next flow's fate says too little, and the count by uplink is spoilt by the 3% of runs that pass before their leaf's copy has come.
[Sending runs in bunches](../no-tunnels-tail.md#what-was-tried-and-dropped) did not help. In cases built by hand, the check waits for a rival once the policer takes more loopbacks than the outages do. The same loss on the way down is paged: see [LOUD2](LOUD2.md).

**Since [the same rules hold at every size](../one-set-of-rules.md),** and other changes with it, the first test's four seeds pass. Two of six others still get no page in time, and those six are now the expected failure.
