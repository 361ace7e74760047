# EXT1: With `probing.experiments`, a bad cable's page and its direction can come seconds late

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_details.py::test_an_alert_comes_to_say_all_that_is_true_and_never_more[parts]`, which now holds the remaining decider to this case

**How it showed.** A leaf's link and a server's cable each lose 2%. At a563796c, with the run made longer, the cable was paged 3.3 s after the link, and its direction came 1.6 s later.
The link's direction came 4.5 s after its page. All that was said was true, but the test allows five seconds for all of it. It passed when it was written.

**Cause.** For the cable: its trial and all its questions shared the probes that one NIC may be sent. For the link it was not traced by itself.

**Fix.** A host's port is asked its direction before anything else. For a link only the direction in which its fault was found is asked about, by probes that go through the switch.
