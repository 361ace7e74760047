# L9: A ToR that drops replies with their copies is cleared by probes that cannot show it

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_crowding.py::test_a_tor_whose_hosts_seem_to_lose_probes_is_tried_with_loopbacks_before_it_is_cleared`

**How it showed.** Found among the audit's missed faults.

**Cause.** Its trial used probes to hosts, and replies that vanish with their copies count as the hosts' losses.

**Fix.** A ToR whose hosts seem to lose probes is tried with loopbacks before it is cleared. (Commit d29c683.)
