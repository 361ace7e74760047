# FLEET3: With no hosts, sound switches read partial for a second or two as a fault begins

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/drill/test_drills.py::test_several_fabrics_and_one_with_no_hosts_are_watched[underlay-2]`, in some runs

**How it showed.** In one of three runs of that drill on real processes, 5.6% of the readings of sound switches were `partial`, where 5% are allowed. Both faults were paged within 1.7 s, and nothing false was said.
All eight such readings came in the 2.5 s after a spine began to lose. Six were in the first reading that showed its alert.

**Cause.** A lost loopback counts against every switch on its route until a proved fault explains it, and the next view follows the alert. Why so many switches were doubted in that run was not traced.
In 17 simulations of the drill there were at most two such readings.

**Fix.** None tried. A view could be made as soon as a fault is proved.

**Fourteen more runs at `ce5227de`** all passed, on four cores. In the worst, one reading had six sound switches `partial`; it came 0.2 s after the spine's alert, which had taken 2.3 s. The check allows seven in all.
In 200 simulations on unused seeds none failed. So it takes a proof that is slow enough for two such readings. Until the proof, those switches' loopbacks really are being lost, and `partial` is true.
A view at each proof would shorten that by a quarter of a second on average. It is not a fix, and it moves the draws of every simulation, so it was not made. A faster proof is the cure.
