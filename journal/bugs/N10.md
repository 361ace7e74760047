# N10: A ToR that stops ending IP-in-IP as its hosts stall is paged, though their late replies cross it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_tors_that_stop_ending_ip_in_ip_just_as_their_hosts_stall_are_not_named`

**How it showed.** In the simulator, 3 seeds of 3: one to three sound ToRs were paged as `blackhole`.

**Cause.** The fix for M4 calls a ToR's links dead when loopbacks and replies stop together. It counted only prompt replies.

**Fix.** Not while the probers hear late replies from that rack. A rack that gives none at all is still M4's price.
