# DECI1: A lossless class crashed every prober of a fabric with no hosts

- **State:** fixed
- **Kind:** crash
- **Test:** `tests/prober/test_pauses.py::test_a_prober_whose_racks_have_no_hosts_finds_no_pause`
- **Found by:** an independent test of the core, on real processes

**How it showed.** With `lossless: true` and no hosts, each prober ended two seconds after it began to send, about 20 times in 50 s.

**Cause.** `Pauses` set its groups of NICs only when its NICs changed, and no NICs were what it began with.

**Fix.** It begins with no groups.

**Cost.** None.
