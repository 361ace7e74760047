# B-F2: A ToR that cuts off its rack during maintenance is never paged, if a localizer restarts meanwhile

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_held_for_maintenance.py`
- **Found by:** a review, on real processes

**How it showed.** The ToR dropped everything for its hosts, copies too. If one analyzer of three restarted, or a host was added, no page came when the maintenance ended: 4 runs of 4.

**Cause.** As in [N946](N946.md). Only the memory of a process said that the rack had once been reached.

**Fix.** See [remembering.md](../remembering.md). The test also has the three other faults that are told from sound gear only by what the switch did before.
