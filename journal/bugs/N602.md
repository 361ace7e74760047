# N602: Both ends of a bad link read healthy while its alert is overdue

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_healthy.py::test_the_ends_of_a_link_that_loses_what_is_due_an_alert_are_not_both_healthy`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:6400015` at de23a80 and 1d6fff3, the link from `spine-0-0` to `border-2` spoilt 0.16%, behind policed mirrors. It was not alerted, and after 19 s both ends read healthy.

**Cause.** A link is due an alert from 0.04% of its lower switch's traffic, and the check before `healthy` bounds only 0.1% of a switch's. So nothing but a trial's doubt kept the ends `partial`.
Here the two ends took turns to be given the link's losses, the trial was cleared, and its doubt ran out. A dozen losses on that one link were forgotten.

**Fix.** `coverage/lossy_links.py` keeps the last 9 s of lost marked loopbacks for each link, whatever the search does. If they make the loss that is due 400 times likelier than background,
less what proved faults explain, the link is lossy until its probes speak against that. If both its ends would read healthy, both read `loss_not_located`. The test fails without the fix.

**Cost.** Beside a loud fault that is not proved, with mirrors that miss many copies, a few sound switches are `partial` for up to 9 s more.

**An attempt that failed.** Counting routed probes too left most spines `partial` above a rack whose hosts and mirror choke together.

**Its limit.** It takes three lost marked loopbacks. The baseline cannot bound one link's loss: that would take 2.5 times its probes.
