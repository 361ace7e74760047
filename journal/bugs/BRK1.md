# BRK1: The Python client of 0.2.0 cannot start a maintenance while one of two api nodes is down

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_late_requests.py::test_a_client_with_one_api_node_and_a_seconds_patience_starts_maintenance`
- **Found by:** an independent attempt to break the fix of [DRN1](DRN1.md), on real processes

**Cause.** That fix made `PUT` wait 2 to 7 s, and the client allows 1 s.

**Fix.** A `PUT` with `as_of`, which that client always sends, waits only if asked to. It then always has a warning, which the client does not read.
