# RIP7: A sound ToR is paged if its hosts go down as it begins to police IP-in-IP tightly

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_stopped_tors.py::test_a_sound_tor_is_not_paged_if_its_hosts_go_down_as_it_begins_to_end_one_loopback_a_second`
- **Found by:** an independent test of the fix of [CORE3](CORE3.md), on real processes

**How it showed.** A ToR began to end one loopback a second just as its hosts went down. It got the page that lists two causes.

**Cause.** That fix took the loopbacks that returned for strays.

**Fix.** It was undone.

**Cost.** Part of CORE3 is open again.
