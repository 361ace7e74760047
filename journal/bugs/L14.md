# L14: A dead ToR that was taken to police IP-in-IP is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_unseen_deaths.py::test_a_dead_tor_is_paged_in_time`

**How it showed.** In the audit, as a dead ToR with a loopback limit of 50. In the simulator, a ToR that ends no IP-in-IP and then dies
gives the same picture every time: it never even became a suspect. The audit's own seeds were not run again.

**Cause.** Its uplinks read as shut, since loopbacks die in it. When it died, loopbacks began to die a hop earlier, and each of those
was put down to a missing copy. So the links into it never read as dead.

**Fix.** That allowance ends when the switch's copies, the probes through it and its hosts' replies, late ones too, all stopped at once
and 3 s have passed. A mirror that stops above hosts that had stalled before, or that still answer late, raises no alert.

**Cost.** Such a ToR is paged after about 7 s, not 1 s. If its mirror stops in the very second in which its whole rack goes off, it
looks dead, and is paged: no packet tells the two apart.

**Attacked.** Mirrors that stop or lag above silent and stalled racks, and a ToR that is switched on again: see [N111](N111.md), [N112](N112.md) and [N115](N115.md).
