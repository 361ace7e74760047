# X13: At full size the probers shed half of their plan

- **State:** open
- **Kind:** late or missed
- **Test:** none: it is a want of cores at 12,000 switches, and a small fleet on starved cores would show only that probers shed, as they are meant to
- **Known issue:** At full size on one 32-core machine the probers shed about half of their plan: about one fault in nine is alerted late or never, and about 90% of switches read `partial`.

**How it showed.** `larkfield`, three runs of each on 32 cores that the lab shares:

| | faults in time, of 300 | `partial` |
| --- | --- | --- |
| 89bdff4, the localizer before | 286, 294, 287 | |
| c65da00 | 270, 276, 285 | 90 to 96% |
| with the fix for [N3](N3.md), one run | 266 | 89% |

**Cause.** The system and its lab need more than those cores, and the localizer's one core is full. A prober that is short of CPU sheds probes, and a switch that has had too
few large ones is not called healthy. No fix was tried.

**An earlier attempt.** A sketch with a third of the large probes had a p99 of about 4 s on such a machine. It called switches healthy
that it had not tested with enough of them, which is a wrong answer.
