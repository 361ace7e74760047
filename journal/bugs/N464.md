# N464: A policer of IP-in-IP is taken to allow a third of what it does

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/localizer/test_policed_mirrors.py::test_a_limit_on_loopbacks_is_near_what_passed_when_it_was_met`
- **Found by:** following the misses of [L15](L15.md) through the localizer
- **Known issue:** For up to a minute after a ToR's policer of IP-in-IP is first met, hopsight may use only a third of what it allows, or less; alerts there are then later.

**How it showed.** In `production:6100013` two ToRs that allowed 3,000 a second were held at about 1,200 for the whole run. One that allowed 1,000 began at 80.

**Cause.** The limit is read from a count that fades over half a second, when the probes have been passing for a tenth. And the tails of that same burst count as a second
meeting, after which a limit grows by only 2% a second.

**Attempt that failed.** We took the rate of the last review instead, and ignored tails for a second, as is done for mirrors. The first limit was twice as high, but of 12 faults
of 0.1% that only loopbacks can show, in four new seeds, one was in time with it and one without. What the policer took at first stays the best fit for 5 s, and the trial spends
those on routed probes. It was not kept, since it also meets the policer more often.
