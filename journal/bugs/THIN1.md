# THIN1: a prober that is a little short of CPU leaves too many of its ToRs `partial`

- **State:** open
- **Kind:** other
- **Test:** none. It depends on real load, so there is no expected failure

**How it showed.** On a slow machine, `larkfield-production` sent 28 to 34 million probes a second of 43, and 72 to 89% of switches read `partial`.

**Cause.** A ToR is healthy only with about 92% of its probes, and a prober sheds them evenly.

**An attempt.** With [a patch](../patches/thinning.patch), a prober that is short of its core thins its last racks, and keeps the rate for the rest. In a simulation at a steady 85% of the plan, that took `partial` from 76 to 29%.

**Why it was taken out.** On real processes, a prober at about 87% still had 38% of its sound switches not healthy, and did no better than one that shed evenly.
Its pace wanders, it loses time for all of its racks, and top-ups crowd out its baseline. [The journal](../room-to-spare.md#on-real-processes) has the runs and the next step.
