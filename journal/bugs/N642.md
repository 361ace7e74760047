# N642: With a proxy in the environment, `restore-ledger` fails and blames the backup

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/store/test_given_up_but_running.py::test_a_proxy_in_the_environment_is_not_used`
- **Found by:** a tester of the operator's tools

**How it showed.** With `https_proxy` or `http_proxy` in the operator's shell, it waited for 60 s and said that etcd does not start on the backup.

**Cause.** etcd was handed the whole environment, and sent its peers' traffic to the proxy. So would one that a guard had started.

**Fix.** etcd gets no variable that ends in `_proxy`. The test fails without the fix.

**Cost.** Stores cannot reach each other through an HTTP proxy, as their guards and clients already could not.
