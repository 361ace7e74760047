# REST1: After a restore of an outside etcd that nobody notes, a mended fault can page again

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Found by:** an independent test on real processes

**How it showed.** An etcd of the operator's own was restored, and `note-restore` was not run. The prober and the analyzer were started 6 s before the api nodes.
An alert that was open in the backup, and resolved since, paged again until it resolved 40 s later. A link's lasting fault got an update with a second page.

**Cause.** By reading: the localizer took over the backup's view of coverage, with its proofs, before an api node had noted the loss and deleted that view. It then stood by the old alert.
The second page was not explained. No fix was tried, since it belongs in the localizer: it should drop the proofs that it took over when it learns of a loss.

It did not happen with hopsight's own stores, where the loss is noted before any node can read the backup.
