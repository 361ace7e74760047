# W14: A flapping link pages, though routing avoids it and only loopbacks die

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_switches.py::test_a_link_that_is_shut_for_moments_at_a_time_pages_nobody`

**How it showed.** Links that were shut for 0.1 s or 0.45 s at a time were paged as `loss`, in the simulator.

**Cause.** A link counts as shut only after 0.6 s without a loopback. Shorter spells added up to an outage.

**Fix.** An outage on one link that has taken only loopbacks, of every class and size, is not proved until routed probes are lost there too.
The trial's routed probes are sent over that link. A link that drops everything for moments while routing still uses it is paged as before.

**Attacked.** Several links at once, and one above policed hosts, still paged: see [N113](N113.md).
