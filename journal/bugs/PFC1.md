# PFC1: A storm of pauses in a class that is not declared lossless can page sound switches

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_pfc_storms.py::test_a_held_reply_is_not_lost_in_a_class_that_nobody_declared_lossless`
- **Found by:** [the campaign `storms`](../lossless.md)

**How it showed.** A storm holds a ToR's uplinks for 30 ms while its hosts are stalled, and that ToR is paged for 0.8% loss. With 100 ms at each port and three hops, most switches were paged.

**Cause.** A reply that is still held at a look counts as lost. Only in a class with `lossless: true` did the prober wait for it. A standing queue of 30 ms on the same uplinks paged nothing in two simulations.

**Fix.** The prober waits in any class while loopbacks have come home late in the last second. Only a declared class still waits for 30 s after that, or one stall of the wire would slow every page for so long.
If no class is declared, marked probes count as unsent while loopbacks take over 0.87 s.

| storm, with no class declared | seeds with a false alert, before | after |
| --- | --- | --- |
| 30 ms, beside stalled hosts | 2 of 4 | 0 |
| 100 ms over three hops | 4 of 4 | 0 |
| 60 ms over three hops, for one second in three, beside stalled hosts | 4 of 4 | 0 |

**Cost.** While loopbacks are late, a look at a round with a missing reply waits half as long again as they take. In the storm of 100 ms, a leaf's 0.1% was paged after 6.4 s, and not 1 s. Declaring the class avoids that.

**A wrong guess:** that all classes may count as unsent even where one is declared. Real loss in the other class was then not paged during a long storm.
