# N286: A restore fails now and then, because another process has taken a port that it picked

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/store/test_hidden_ports.py`
- **Found by:** a test that failed once on a busy machine

**How it showed.** `restore-ledger` ended with "etcd does not start on the backup", after etcd's "address already in use".

**Cause.** It picks a free port, unpacks the backup, and only then starts etcd there. Meanwhile the kernel may give that port to anyone. A guard's hidden etcd had the same race, which counted as a failed start.

**Fix.** The port is left with a closed connection, so the kernel passes it over for a minute. Of 5,000 ports that were then asked for, none was among 50 that had been picked; before, 40 were.
