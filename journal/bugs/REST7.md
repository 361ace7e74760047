# REST7: `Retry-After` begins again at each restart, even for a new URL

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_retry_after_goes_on_through_a_restart_but_not_to_a_new_url`
- **Found by:** an independent test of the clients and connectors

**How it showed.** A receiver asked for 40 s. The webhook was given a sound URL, and the api nodes were restarted. The page came after 74 s. And on a rejection, such as 413, the header was ignored.

**Cause.** The ledger kept only the length of the wait, which each node counted from its first reading.

**Fix.** The record also has the time of the answer, and a digest of the URL. A node that starts counts from that time, and one with another URL does not wait. Running nodes still count by their monotonic clocks. The header is heeded on every failure.

**Cost.** A node that starts with a clock that is ahead asks again that much too early, once.
