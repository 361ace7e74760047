# REG3: Without IP-in-IP, too many probes that a pod's only leaf drops are undecided

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_pods_only_leaf_that_drops_all_going_down_is_named_without_ip_in_ip`

**How it showed.** This test passed at `093fb3be`. Now 21,587 are undecided, where 18,596 are allowed. The leaf is still named. [N970](N970.md)'s test has the same run, and fails for both reasons.

**Cause.** Not traced. `5486af55`, which keeps a prober with silent racks probing, is the likeliest.

**Fix.** None yet.
