# FLEET3: With no hosts, sound switches read partial for a second or two as a fault begins

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/drill/test_drills.py::test_several_fabrics_and_one_with_no_hosts_are_watched[underlay-2]`, in some runs

**How it showed.** In one of three runs of that drill on real processes, 5.6% of the readings of sound switches were `partial`, where 5% are allowed. Both faults were paged within 1.7 s, and nothing false was said.
All eight such readings came in the 2.5 s after a spine began to lose. Six were in the first reading that showed its alert.

**Cause.** A lost loopback counts against every switch on its route until a proved fault explains it, and the next view follows the alert. Why so many switches were doubted in that run was not traced.
In 17 simulations of the drill there were at most two such readings.

**Fix.** None tried. A view could be made as soon as a fault is proved.
