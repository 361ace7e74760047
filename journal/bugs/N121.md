# N121: With ERSPAN I, quiet loss on the way to stalled hosts is never alerted

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stalled_hosts.py::test_the_fault_is_found[late replies vouch for the lost copies]`, `tests/lab/sim/test_stalled_hosts.py::test_the_fault_is_found[two copies are seldom lost together]`, `tests/lab/sim/test_stalled_hosts.py::test_the_fault_is_found[and are not counted twice]`, `tests/lab/sim/test_stalled_hosts.py::test_an_alert_waits_for_the_replies_that_weed_out_its_probes_and_counts_the_unsure_drops_too`
- **Known issue:** If a ToR does not number its copies (ERSPAN I), about 0.1% lost on the way to its hosts is not alerted while they are stalled; the ToR reads `partial`.

**How it showed.** In all four tests a ToR eats 0.1% of the probes to its stalled hosts, with their copies. No alert comes.

**Cause.** Such a probe looks like one whose copies were lost and whose host has not answered, so only the rates can tell. Two things
hide the difference. A probe is weighed once, at most 1.3 s after it was sent, when most slow replies have yet to come. And it is judged by
the mirror's loss at the first look, in which late copies count as lost: in `two copies…` that read 7 to 14% for a mirror that loses 1%,
so the chance of two lost copies was put at about 0.02, where it is 0.0001.

**Attempt that failed.** We let the screen suspect a ToR for probes to slow hosts whose missing copies are unlikely, and kept its trial
open for 3 s, until the losses were told. None of the four passed. With the mirror's delay cut to 5 ms, `two copies…` was alerted, which bears
out the second cause. It was not kept.

**What is left to try.** Weigh these probes again at a round's last look, by the mirror's loss at that age, as [the first method](../stalled-racks.md)
did. That loosens the guard of [X3](X3.md), and the first method paged falsely in 38 of 300 flickering scenarios on its way there, so it needs a sweep of that size.
