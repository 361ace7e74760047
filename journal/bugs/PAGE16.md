# PAGE16: A switch that comes back dead is held back for up to 90 s

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/repair/gnmi/test_power.py::test_a_switch_that_comes_back_is_held_only_while_it_forwards_without_a_break`
- **Found by:** an independent test of the clients and connectors

**How it showed.** Fourteen ToRs came back from being off and forwarded nothing. They were paged after 38 to 91 s, and their pages still listed "switched off".

**Cause.** Any clean spell in the last 10 s counted as forwarding, and a dead switch shows spells of up to 2.6 s between its losses.

**Fix.** After its 30 s a switch is held only while one clean spell goes on growing. If it is seen to fail while two neighbours have its links up, its page no longer lists "switched off".

**Cost.** A sound switch whose spell is broken by a stray loss, between its 30 s and its all-clear, is paged.
