# A9: An interface that is made again is never used again

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/wire/test_replugged.py::test_a_prober_sends_on_it_again`, `tests/wire/test_replugged.py::test_an_analyzer_hears_it_again_or_else_ends`

**How it showed.** After an interface was made again under its name, as by a driver's reload or a new bond, an analyzer heard
nothing for good, and all of a prober's sends on it failed. Shown on real veth pairs. By reading, the analyzer still passed its
health check, so its copies went to no other.

**Cause.** `Tap` and `UplinkSender` kept the old interface's index.

**Fix.** A prober goes on sending on the new interface. An analyzer that loses its own ends, to be restarted. (Commit 5aee632.)

**Cost.** That analyzer's process exits, so it needs a supervisor such as systemd.
