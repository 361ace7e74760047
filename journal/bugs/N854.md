# N854: A backup's name, or the operator's shell, breaks a backup or a restore

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_operators_slips.py`
- **Found by:** a tester of the operator's tools

**How it showed.** `backup-ledger .` gave a traceback, as did `/` and an empty name. A backup named `-x.db` was called unsound. With `ETCD_NAME`
set, etcd did not start on the backup.

**Cause.** Those paths have no last part; `etcdctl` took the name for an option; and etcd reads its settings from the environment too.

**Fix.** A folder is refused with exit code 2, and the name follows `--`. No `ETCD_*` or `ETCDCTL_*` variable is passed on, by a store
either, except `ETCD_UNSUPPORTED_ARCH`.

**Cost.** A store's etcd can no longer be tuned through the environment.
