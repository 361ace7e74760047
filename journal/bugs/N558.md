# N558: A ToR that dies while all the ToRs of its pod drop large packets is not paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_a_tor_that_dies_while_all_of_its_pod_drop_large_packets_is_paged`
- **Found by:** a tester of the fix of [N831](N831.md)

**How it showed.** In two simulated runs of two there was no page in 16 s. Before N831's fix, one such run had none for it in 8 s either, and paged both sound leaves.

**Cause.** Partly traced. Most probes that follow up the pod's trouble are large, so its loss also counts as heavy for packets of any size, and then no loss on the way into its ToRs proves anything.
But for 9 s the dead ToR did not reach the check before an alert at all.

**Fix.** No weighing is needed for this. A ToR whose copies, loopbacks and replies stopped at once, and for which probes keep getting to its leaves, is dead, or they drop everything for it.
If nothing has been proved after 6 s, the page that lists two causes goes out (`either._cut_off_alone`). It came after 8.9 s. A later proof takes that page over.
