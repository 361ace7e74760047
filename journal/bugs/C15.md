# C15: A receiver that trickled its headers held up deliveries, with no sign

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/notify/test_endless_answers.py::test_receivers_whose_headers_never_end_are_said_to_be_failing`

**How it showed.** A webhook or an Alertmanager that sends a byte of its headers each second held the thread that delivers to it,
and `status` had no trouble. A body that trickles had been mended before.

**Cause.** The HTTP client's timeout is for each read.

**Fix.** A timer shuts the socket 5 s after it is connected, whatever the call is waiting for. The call then fails like any other.

**Cost.** Every call has a connection of its own, as each POST already had. Alertmanager's list must come within 5 s in all.

**Attacked.** Over TLS, receivers that trickled their handshake or their headers were given up after 5.5 s.
