# CELL4: At full size, an alert named the wrong classes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_shown_details.py::test_one_class_is_not_named_while_the_baseline_loses_the_other_too`

**How it showed.** In `larkfield-production` with seed 6104, on nine machines and with 11 probers, `tor-101-8` lost 1% on the way down from 104.5 s.
Its page, at 108.9 s, said that the loss was in the class `default` alone, and `alert_details_true` failed. The switch was right.

**Cause.** Most likely chance; the run cannot be replayed. A class was named at odds of 245 to 1, from the few marked probes that a trial sends in other classes. We first guessed that outages defeat that count,
but in 24 simulated faults like this one, with a large fleet's search, both classes lost in step with their probes.

**Fix.** A second, independent control. No class is named while the baseline keeps losing probes of another on paths through that switch. In those 24 faults it had lost at least 15 of each class by the first proof.
