# REST1: After a restore of an outside etcd that nobody notes, a mended fault can page again

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_pages_after_an_unnoted_restore.py::test_only_an_alert_that_had_ended_by_then_gets_a_late_page`
- **Found by:** an independent test on real processes

**How it showed.** An etcd of the operator's own was restored, and `note-restore` was not run. An alert that was open in the backup, and resolved since, paged again.
A link's lasting fault also got an update with a second page. That was not explained, and did not recur in five repeats.

**A wrong guess,** by reading: that the localizer took over the backup's proofs. It takes over none, and the order in which the nodes start does not matter.

**Cause.** The backup was of `ebbdb235`, so no api node's mark dated its events, and it was made while the page was still owed. The alert was rightly held back while it was open.
When it resolved, it counted as one that had come and gone untold, and got a late page. With a backup that has marks it did not.

**Fix.** An undated alert that an api node has seen open is owed no late page. Were it new, a localizer would have borne it out, and it would have paged then.
One that had ended before any api node saw it still gets its late page, since it may have come and gone after the restore.
