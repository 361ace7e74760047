# N911: After a restore with the analyzers restarted, a switch that died after the backup is not paged again

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_dead_since_the_backup.py::test_a_switch_that_has_died_is_paged`
- **Found by:** the tester who found [N910](N910.md)

**How it showed.** As N910. The localizers prove the loss, and hold the alert for want of a mirror that is known to have worked.

**Cause.** A loss of writes deletes the last view, and with it `mirrored`.

**What was tried, and undone.** Keeping `mirrored` through the loss paged the dead spine 7 s after the nodes were started. But a backup does not say what happened after it.
A switch that is only off could then be paged beside a dead twin, as in [N900](N900.md); and a ToR that has lost its mirror, ends no IP-in-IP and has silent hosts looks dead.
Both are by reading. Taking the backup's word only for a lone silent switch above the racks paged nothing in the simulator, probably because the view is taken over before the other mirrors have all been heard.

**Fix.** Which mirrors worked is now in a record that a loss of writes leaves alone, and every localizer reads it as it starts: see [remembering.md](../remembering.md).
Of a record from before a loss, only what stays true is used: that a mirror worked, and that a rack was reached.
