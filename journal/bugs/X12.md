# X12: Too few sound switches read healthy on a working day, and at full size

- **State:** open
- **Kind:** other
- **Test:** none of its own. It shows only at full size, where the probers are short of CPU; no small scenario was found for the figures below. [N124](N124.md) has the working day
- **Known issue:** Where the probers can send under about 96% of their plan, as at 12,000 switches beside the lab on 32 slow cores, most ToRs read `partial`. Racks do not move from a slow prober to the others.

[Sending the whole plan](../full-plan.md) has the present causes and runs: on 32 fast cores the drill now passes. What follows is older.

**Cause.** At full size the probers shed what `healthy` needs ([X13](X13.md)); in the simulator, where they need not, 1 to 3% of `larkfield` reads `partial`. With [top-ups](../top-ups.md), `tenth-production` has 5% and `half-production` 3%. [Cells](../cells.md) has the runs on separate machines.

**It does not show in the small.** With 26 switches and ERSPAN I, three leaves were switched off in turn, in maintenance. The median share
of healthy ones, among the switches not beside those leaves, was at least 80%.
