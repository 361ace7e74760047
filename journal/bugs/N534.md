# N534: The leading localizer's memory keeps growing among many faults

- **State:** fixed
- **Kind:** other
- **Test:** `tests/localizer/test_memory.py`
- **Found by:** an hour's run with failing nodes

**How it showed.** At bf9f303, on five shared cores, with 717 faults and a node paused or killed every 40 s. The localizer that was never killed went
from 320 MB after five minutes to 567 MB, in steps. It fell once, by 70 MB. No node ended by itself, none of 388,611 sampled outcomes was repeated or
lost, and no alert was false or changed. Five faults had no alert.

**Cause.** The pauses. After each, a localizer drops its evidence, whose logs of losses take up to 80 MB. Two caches, in `Room` and `Events`, referred
to their owners, so the old evidence stayed until Python's next full collection, which a process in a steady state seldom makes. On real processes
each pause added 79 MB of address space. What a localizer still uses stayed at 82 MB over three simulated minutes of such faults.

**Fix.** Those caches refer to their owners weakly. The test fails without the fix. The hour's run was not repeated.
