# PAGE21: A page that is ahead of the ledger gets a false all-clear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_last_known.py::test_a_ledger_that_has_gone_back_gives_no_all_clear_before_that_is_noted`
- **Found by:** an independent test of the restore

**How it showed.** In the first second after an etcd of the operator's own was restored, a lasting fault was resolved at the pager, in 3 clusters of 7. A node that had lost its disk could do the same to an unconfirmed page.

**Cause.** A page was protected only once a loss or a new generation had been noted. Otherwise any page that the ledger did not have was resolved.

**Fix.** A page that tells of an event which the ledger lacks is resolved only after its switch has been watched for 30 s, whatever the reason.
