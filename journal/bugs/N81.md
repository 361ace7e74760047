# N81: Corruption on one link or host's port is put on its whole switch

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[corrupting-link]`
- **Known issue:** An alert for corruption on one link or host's port can name the whole switch instead.

**How it showed.** In `production:2600211` an alert named the link rightly, and was updated to the whole switch 1.6 s after the fault had ended. In
`real-gear:2600202` corruption at one host's port was a `warning` for the whole ToR, and never narrowed. Both fail `every_alert_precise`.

The test is the first seed, cut to 18 s. On later code the alert is widened at 14.0 s, while the fault still lasts. Without that seed's other faults
the link is named, and stays so.

Neither was traced, and no fix was tried.
