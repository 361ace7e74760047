# Top-ups

A ToR that one more lost probe would keep from reading healthy gets more unmarked probes, up to a quarter of the racks' large baseline.
They count in the same test as the baseline's, with their losses, so they make up for background loss and never for the promised loss.
Probers send them last, and none is ordered while the baseline itself is shed.

Without them, background loss kept about one ToR in ten from reading healthy at Larkfield. With them, 2.8% of `half-production`'s readings were `partial`,
in one run. The runs by which the quarter was chosen were not kept.

Since boosts make up for their losses, the share is 6%, and top-ups go on down to 60% of the plan: see [one-machine.md](one-machine.md).
