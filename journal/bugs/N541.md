# N541: Above ToRs without IP-in-IP, a mended leaf's alert stays open while its twin eats replies

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_unplaced_loss.py::test_a_mended_leaf_is_cleared_though_its_twin_eats_replies_above_tors_without_ip_in_ip`; expected to fail: `tests/lab/sim/test_unplaced_loss.py::test_a_mended_leaf_that_had_eaten_replies_is_cleared_though_its_twin_now_does`
- **Found by:** a tester of the fix of N536
- **Known issue:** Where ToRs end no IP-in-IP, the alert for a mended leaf that dropped packets with their copies can stay open for as long as another leaf of its pod does so to replies.

**How it showed.** A leaf lost 2% on its way down for 6 s. Then the other leaf of its pod began to eat replies, and the first was still alerted 66 s
after its fault had ended.

**Cause.** The fix of [N536](N536.md) held every alert of a switch below which replies vanish.

**Fix.** It holds only those whose fault may be eating them: one that eats copies, or acts both ways. The test fails without the fix.

**What is left.** No copy shows which leaf a reply was sent to. To put all such losses on the twin that is alerted would give a false all-clear
whenever both are bad, which is worse.

**Why counting replies cannot help.** The replies that come home by each leaf show which of them eats a tenth ([N532](N532.md)). But an all-clear must rule out 0.05% at the mended leaf, and to see that in the
difference of two counts takes tens of millions of runs to that pod.

**Second fix.** A fault that acts both ways, and whose switch copied what it dropped, is no longer held while that mirror works: it would have left a copy. The case `[any]` now passes. What is left concerns only a mended fault that ate its copies too, and those give the same bytes.
