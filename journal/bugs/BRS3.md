# BRS3: A ToR without IP-in-IP is paged for what its last leaf drops in maintenance

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_held_for_maintenance.py::test_a_tor_without_ip_in_ip_whose_other_uplink_is_shut_is_not_paged_for_a_leaf_in_maintenance`

**How it showed.** An independent attempt to break [COR2](COR2.md)'s fix shut one uplink of such a ToR, and gave the other's leaf 2% loss in its maintenance. The ToR was paged in 2 runs of 2.

**Cause.** The loss was proved as the whole ToR's, and not its link's, since loopbacks seemed to be spared on that link. But they all died in the ToR: they were counted as probes, and their losses were left out.
The first guess, that `far_ends_in_use` was at fault, was wrong.

**Fix.** Loopbacks clear a link only if some have passed it since the losses began. And lone replies go with those whose link is known, also where every link looks shut. The proof is then of the link, which waits for the maintenance.
