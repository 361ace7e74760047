# N260: A page's first rate is several times too high, and is not put right

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_rate_that_was_far_too_high_is_put_right_in_ten_seconds`, `tests/localizer/alerts/test_rise_to_critical.py::test_the_background_that_follows_a_fault_is_not_told_as_a_lower_rate`
- **Found by:** a run of `larkfield` for [X13](X13.md)

**How it showed.** `alerts_precise` failed for one of 184 alerts, for 0.1% on tor-140-30, at 12,000 switches on a full machine. The record was not kept, so it is not certain that
the cause below was this alert's. `production:4300005` had a page at five times its fault's rate ([N4](N4.md)).

**Cause.** A page can rest on eight losses, and about once in 1,000 so many come four times as fast as they should. The fault was then followed with under 1,000 probes a second,
and the alert changed only after two counts at under a quarter of its rate. On hand-built evidence, 12 of 13 pages at four to ten times the rate were still so after 10 s.

**Fix.** For 15 s after a page whose interval spans more than a factor of 2, a count that falls far short of its rate has the switch probed hard again. A fall by 2.5 is then told,
as a rise is. The test fails without the fix.

**Cost.** Some more marked probes when a fault ends, or pauses, within 15 s of its page.

**Second fix.** That needs two proofs, of about six losses each, since a count that runs on past a fault's end understates it. At 2,000 probes a second they came too late in half of the cases.
Now such a page's rate is also measured between its latest six losses (`localizer/recount.py`), and is put right if it is 2.5 times too high even without the longest gap between them. At 2,000 a second all of 40 seeds
are right in 10 s, most in 4 to 7 s. The test's case for that failed without it.

At first that could write the same rate again in every pass, where most of the losses lay in the longest step. The new rate itself must now be 2.5 times lower, and no loss is used twice
(`tests/localizer/alerts/test_rise_to_critical.py::test_a_recount_gives_only_a_rate_that_is_that_much_lower_and_only_once`).
