# BRP5: With only api nodes of 0.2.0 left, a newer node's maintenance never ends

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_countdown.py::test_with_no_api_node_to_end_it_a_localizer_does`
- **Found by:** an independent attempt to break a fix

**How it showed.** The only new api node began a 5 s maintenance and died. The ToR's 5% loss got no alert in 43 s.

**Cause.** The fix of [K5](K5.md) left the end to new api nodes alone.

**Fix.** Each localizer also counts the time from when it first saw the record. If no api node has counted for 10 s, it goes by its wall clock too. So a localizer that is ahead can alert early while every api node is away.
