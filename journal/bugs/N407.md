# N407: The alert for a host's port resolves once that host is switched off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_no_all_clear_is_given_for_the_port_of_a_host_that_is_off_below_a_leaf_without_a_mirror`
- **Found by:** a tester of the core

**How it showed.** A ToR's port lost 5% of its host's replies and was alerted. The host was switched off, and a leaf above had no mirror. The alert resolved,
though nothing had crossed the port since.

**Cause.** Where the hop before or after a switch is not known, the analyzer counts the probe for the switch and not for its ports. Each port then gets an even share of those.
So the other hosts' replies counted as clean probes of the bad port.

**Fix.** While its host is silent, only probes that were counted for the port itself show that its fault has ended. The test fails without the fix.

**Cost.** The alert stays open until the host is back, as it does where every mirror works.
