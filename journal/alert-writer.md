# An alert is decided and written in one step

A localizer tries each alert event once, as the successor of the last event that it knew of, and within a second.
If that fails, it decides again from the evidence that it then has. Nothing is queued, retried or renumbered.
Time in which no probe could be sent or traced does not count towards an all-clear.

## The problem

The ledger takes an event only if its `seq` follows the switch's last. That should stop a localizer that has been away
from writing what it believed before. But the writer kept unwritten events, and gave each the next `seq` when it tried
again. In `drills/long-absence.yaml` a localizer came back after a minute and alerted on two faults that had ended
52 s before. The same queue held one event for each switch, so a `down` decided while a `loss` was being written was
removed when the `loss` landed.

## Options

| | why not |
| --- | --- |
| keep the queue, and fix `seq` when the event is decided | if nobody else wrote meanwhile, as when the stores had no quorum, the old `seq` still fits and the stale event lands |
| keep the queue, with an expiry | the caller must then notice that its event expired, which is the same as deciding again |
| no queue (chosen) | the caller compares its evidence with the open alert at each tick, so a lost write needs no code of its own |

Two more waits could still age a decision. Ledger calls are made one at a time and each may take 2 s to fail, so a write
carries a time after which it is not sent. And a decision needs a reading of the ledger that was asked for in the last
3 s, so an answer that sat through a pause does not count.

An alert costs one ledger call, which is two commits: its deadline, and the event. If an acknowledgement took its `seq`, the ledger is read again at once: three calls more.
