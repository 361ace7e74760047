# W3: Congestion at a ToR hides a fault on its uplinks

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_loopbacks_still_test_the_uplinks_of_a_tor_whose_queues_to_its_hosts_are_full`

**How it showed.** A ToR with 2% congestion towards its hosts began to lose 0.5% of large packets on its uplinks. Its alert stayed a warning.

**Cause.** Loopbacks were sent round the ToR as round any loud fault, and only they take large packets up from it.

**Fix.** They are not sent round a ToR for its queues to the hosts, which none of them meets (`orders._avoided`). The alert rises to
`critical` in 0.9 s.
