# REST3: After a restore and a restart, a fault that came back pages no webhook, and reads as acknowledged

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_found_after_a_restore.py`
- **Found by:** independent tests of the connectors, and of the restore

**How it showed.** An acknowledged alert was in the backup, and resolved after it. The switch failed again, and the backup was restored with every node restarted.
The webhook, which had the all-clear, got no event. The new fault showed the old acknowledgement.

**Cause.** Only a running localizer remembered that the restored alert had ended. A restarted one stood by the old alert, and wrote nothing.

**Fix.** Once a localizer stands by a restored alert, an api node pages again, with an update whose `grew` is `relapse`. That ends the acknowledgement. Alertmanager is not sent the old page meanwhile.
An api node that followed the ledger up to the loss, and saw no end of the alert, notes that in the ledger instead. So a restore with no restart pages nothing twice, and neither does a later restart.

A resolution and a new firing, as a running localizer writes them, would have been a false all-clear for a fault that never ended.

**Cost.** After a restore with every api node restarted, each fault that lasts pages once more, and must be acknowledged again.

**What is left.** An api node that was cut off before the resolution takes the alert for one that lasted. That decides only if all other api nodes and the localizers were restarted.
