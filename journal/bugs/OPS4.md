# OPS4: After a change of keys, an earlier alert's pcapng has packets that were never sent

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_evidence.py::test_no_probe_is_rebuilt_with_another_secret_or_port_than_it_was_sent_with`

**How it showed.** An independent test of the rotation of keys fetched one alert's pcapng before and after a new secret. All 16 packets differed. So they did after a new `probing.port`.

**Cause.** Probes were rebuilt from their plan and today's configuration.

**Fix.** A plan keeps a keyed digest of the secret and the port, and is rebuilt only with those. Otherwise the answer is 404, with the reason.
Plans of earlier releases kept none, so their files say what they assume.

**Cost.** 11 bytes in each plan.
