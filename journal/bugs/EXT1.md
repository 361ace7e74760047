# EXT1: With `probing.experiments`, a bad cable's page and its direction can come seconds late

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_details_by_experiments.py::test_an_alert_comes_to_say_all_that_is_true_and_never_more[parts]`

**How it showed.** A leaf's link and a server's cable each lose 2%. At a563796c, with the run made longer, the cable was paged 3.3 s after the link, and its direction came 1.6 s later.
The link's direction came 4.5 s after its page. All that was said was true, but the test allows five seconds for all of it. It passed when it was written.

**Cause.** Not traced by itself. Both questions of direction were asked of every link, by probes that turned at the switch, and a new verdict made them begin again.

**Fix.** Only the direction in which the fault was found is asked about, by probes that go through the switch, and what an alert says is kept when its questions begin again.
The test has passed since. These came together, so which of them did it is not known, and the cable's own page was not made faster.
