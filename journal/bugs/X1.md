# X1: The localizer takes a minute for one second's work

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/localizer/test_bounded_work.py`

**How it showed.** `production:700007`, `loud:700005` and `loud:300001` did not end: the localizer took 85 to 125 CPU seconds for a
simulated second. All three police both the mirrors and IP-in-IP at the ToRs. A real node stopped a pass by the clock, but not a weighing.

**Cause.** No single weighing ran away; the worst took 0.26 s. But with policed mirrors a loss may be any switch's on its path, so every
switch became a suspect, and each was weighed several times a second among all the fabric's losses: 800 comparisons a second, of up to
225,000 entries. And the flood did not stop, since a ToR's limit on loopbacks was learned only while no mirror on the way home was overrun.

**Fix.**
- Work is counted (`inference/work.py`), in the simulator as on a node. One switch's weighing gets 0.3 s of a core, a pass begins no other
  after 0.06 s, and all together get half a core. A comparison that is cut short has a margin of 0 at most, so it proves nothing.
- With more than 400 losses nearby, a small sample is weighed first. Only a suspect that leads in it is weighed again, among up to 2,000.
- While work is short, promising suspects go first, and congestion is supposed only where full queues explained something.
- A ToR's limit is learned from the loopbacks that turn there, whatever the mirrors above it do.

`benchmarks/localizer_cpu.py` measures it. On a busy machine the three now take 0.65, 0.78 and 0.75 CPU seconds for a simulated one, and
about 1.2 in their worst second.

**Cost.** In such a flood a suspect is weighed about once a second, and only 24 of the 36 due faults in those three runs were in time.
The first order of suspects starved a dead switch: see [N21](N21.md).
A large fleet's localizer now weighs with half a core, where it could take nearly a whole one.

**An attempt that failed.** Proving from the small sample paged a sound leaf in `loud:700005`, where one lost run stood for a hundred.

**Attacked.** A spine's 5%, with every mirror held to 5,000 copies a second and ToRs to 500 loopbacks, was at first not alerted in 11 s.
