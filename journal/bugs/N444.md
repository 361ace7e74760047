# N444: After the upgrade, old probes are put on the wrong hosts

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/plan/test_rounds.py::test_a_plan_from_before_the_upgrade_names_the_hosts_that_were_probed_then`
- **Found by:** a tester of the operator's tools

**How it showed.** Under `89bdff4`, `query` put 1,547 timeouts on the one host that had stalled. After the upgrade it put 1,488 of them on the 79 others, and so did `trace`.

**Cause.** A probe's target is worked out from its batch's plan when it is read. The way of drawing it had changed, and a plan has no version.

**Fix.** An old plan is told by its two lists of what is avoided, and is read by the old rule. On 300 random plans that gave the same hosts, ports and sizes as the old code. The test was seen to fail without the fix.

**Cost.** The routes of old loopbacks are not worked out, so `trace` shows only the hops that were kept for them, and old alerts have no packet capture.
