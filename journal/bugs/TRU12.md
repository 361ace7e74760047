# TRU12: Silent hosts are called off while their ToR's copies come late

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_a_silent_host_is_not_called_off_while_its_neighbours_egress_copies_are_missing_too`

**How it showed.** A false `hosts_off` in `innocent:9100014`.

**Cause.** A whole rack was silent, and its mirror was 50 to 1,500 ms late. Most egress copies missed their time, so by chance a port had none.

**Fix.** A port is called off only if the probes that lack that copy are about the share that such ports were sent. With that added, the seed says nothing false.
