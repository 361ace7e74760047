# W28: Faults that no loopback can reach were due

- **State:** no bug
- **Kind:** other
- **Test:** `tests/lab/sim/test_campaigns.py::test_what_is_due_on_real_gear`

**How it showed.** In `real-gear:400000` two due faults harmed no probe. Only a loopback that turns at a ToR would meet them, and the leaves lacked IP-in-IP.

**Fix.** A loopback is pinned switch by switch, so a switch counts as a turning point only if some way down to it ends IP-in-IP at every
hop (`checks/reach.py`). In return `untested_is_said` demands the word on east-west traffic in those fabrics too. No draw changed,
only `expect`.

**Left.** A loopback that was addressed straight to the ToR could meet these faults. hopsight sends none, and says that they are untested.

**Reviewed.** This was an excuse: it spared faults that a probe could meet, because hopsight sends no such probe. The campaign's old rule is back, so they are due again, and are
the open bug [N110](N110.md). The wider `untested_is_said` stays.
