# REST3: After a restore and a restart, a fault that came back pages no webhook, and reads as acknowledged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_found_after_a_restore.py`, `tests/repair/test_restored.py`
- **Found by:** independent tests of the connectors, and of the restore

**How it showed.** An acknowledged alert was in the backup, and resolved after it. The switch failed again, and the backup was restored with every node restarted.
The webhook, which had the all-clear, got no event. The new fault showed the old acknowledgement.

**Cause.** Only a running localizer remembered that the restored alert had ended. A restarted one stood by the old alert, and wrote nothing.

**Fix.** Once a localizer stands by a restored alert, an api node pages again, with an update whose `grew` is `relapse`. That ends the acknowledgement. Alertmanager is not sent the old page meanwhile.
An api node that followed the ledger up to the loss, and saw no end of the alert, notes that in the ledger instead. So a restore with no restart pages nothing twice, and neither does a later restart.

A resolution and a new firing, as a running localizer writes them, would have been a false all-clear for a fault that never ended.

At first one such node's word was enough, though it may have been cut off before the resolution. Receivers hear of an end only from an api node, so now each notes what it saw, and the alert counts as having lasted only if all have.

**Cost.** After a restore with any api node restarted or down, each fault that lasts pages once more, and must be acknowledged again. With one down, that page waits for up to 8 s.
