# N247: An update can list the probes of a switch's earlier alert

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_an_alert_that_is_taken_over_lists_no_probe_of_the_switchs_last`
- **Found by:** a tester who read the code

**Cause.** A localizer kept each switch's last proof for good. If it took over a later alert of that switch, an update of the kind was worded from that proof.

**Fix.** The proof goes when its trial ends. The test failed without the fix. **Cost.** None.
