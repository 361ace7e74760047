# Where the time goes

**The question for a machine that runs nothing else.** At 12,000 switches, which stage holds up the slowest pages, and are the nodes computing or waiting meanwhile?
It is asked of `larkfield-production` and of both drills on common gear, before any speed work and after each large change. Each run needs 32 cores to itself.
