# MIL1: At a million NICs, a fifth of sound switches read partial

- **State:** open
- **Kind:** other
- **Test:** none. It has shown only at a million NICs on 42 machines, and in the simulator computing takes no time

**How it showed.** In all four runs of `million` on 42 machines, 16 to 20% of undisturbed switches read `partial`, where 5% is allowed. So did the borders. [The runs](../million.md).

**Cause.** Most were the racks of probers that were short of CPU. Why all 16 borders read `loss_not_located` was not traced.
[Probers are now cheaper, and may send more](../full-plan.md), but `million` was not run again. Racks still do not move from a slow prober to the others.
