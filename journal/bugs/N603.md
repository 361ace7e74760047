# N603: Quiet loss on the way to hosts that drop a fifth is paged only by luck

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stalled_hosts.py::test_the_fault_is_found[hosts are only a little slow]`
- **Found by:** the fix for [N600](N600.md), after which that test failed

**How it showed.** The ToR lost 0.1% and its hosts 20%. The page came after 6.6 s, and with N600's fix never.

**Cause.** The first fault to be supposed takes in the hosts' losses, and is 200 times too loud. It is left with the ToR's own few, but the check refuses one that was supposed so wrongly.
The second try finds the true fault, but was made and kept only if it had more losses than the first. It has the same ones.

**Fix.** After a try that was supposed far too loud, one that beats its rivals is kept with three quarters as many. The page comes after 1.7 s.
