# TRU20: Outages on the way up are not paged at a ToR that polices IP-in-IP

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss_still_missed.py::test_outages_on_the_way_up_at_such_a_tor_are_paged_in_time_on_other_seeds_too`
- **Found by:** an attempt to repeat [CORE4](CORE4.md) in a small fabric

**How it shows.** A ToR ends at most 6,000 packets of IP-in-IP a second, and loses 3% on its way up in outages of 2 ms. Nothing else is wrong. At `9ffa64ad` there was no alert in 13 s on seeds 65400000-2, by the rules for a small fleet or a large one.
Without the policer the same seeds page after 1.0 to 1.2 s.

**Cause.** Not traced, and no fix was tried. In cases built by hand, the check waits for a rival once the policer takes more loopbacks than the outages do. The same loss on the way down is paged: see [LOUD2](LOUD2.md).

**Since [the same rules hold at every size](../one-set-of-rules.md),** and other changes with it, the first test's four seeds pass. Two of six others still get no page in time, and those six are now the expected failure.
