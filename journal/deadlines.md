# When to give a batch up

Every probe needs an outcome within 10 s, also when nobody is left to report on it. Then an analyzer seals its batch as
unknown. That must not happen while the prober may still send it, and should not while a report may still come.
The numbers are in `deadlines.py`.

## The problem

In one audit (seed 387962), 33,728 sampled outcomes came up to 1.9 s late, all sent around second 121. The logs were
not kept. We suspected two failures close together, the feed, the archiver and the client. It was none of them.
Everything is killed at second 124, and the late outcomes were the 2.5 s of probes then in flight. Two more runs on 8 cores
held, so we ran the seed on 4, where 35,522 were late:

| seconds from the restart | 8 cores | 4 cores |
| --- | --- | --- |
| the ledger serves | 2.7 | 4.3 |
| the first analyzer has loaded | 3.9 | 8.0 |
| a client has the last outcome | 9.2 | 13.9 |

An analyzer cannot know how old a batch is, so after loading it waited 5 s more, for probers that were dead. And it
looked at deadlines only once a second, as the prober looked for finished batches only twice a second.

## The argument

No clocks are compared. A prober counts from when it asks for the commit, and an analyzer from the answer that first lists
the batch. The commit lies between, so the analyzer's count is never ahead of the prober's.

- **Never too soon.** Nothing is sent after 2.2 s. No batch is given up before 2.3 s. (A prober that is frozen between
  reading its clock and sending lets one bufferful go late. No deadline can prevent that.)
- **Seldom for nothing.** The report leaves 2 s after the last probe: at 2.8 s for a watch batch, about 3.5 s for a focus
  batch, and 4.2 s at the latest. A batch is given up at 5.0 s, unless its prober has taken a new epoch. Then no report will
  come, and 2.3 s is enough. It is not 0, since the old process may still run on a machine that is being replaced.
- **Never too late.** No probe leaves before the commit. From there:

| at most, in seconds | a prober is lost | and the first analyzer too | everything restarts |
| --- | --- | --- | --- |
| until it is listed | 0.5 | 1.0 | the time to load |
| until it is given up | 5.0 | 5.3 | 2.3 |
| one failover of the stores, at the listing or at the seal | 1.75 | | 1.75 |
| a follower's rest | 0.4 | 0.4 | 0.4 |
| in all, less a few calls of some milliseconds | 7.65 | 6.7 | 4.45 and the time to load |

1.75 s is the longest failover that we have [measured](ledger.md), not a bound. `tests/analyzer/test_sealer.py` puts one at
seven points of a batch's life.

## Measured

The audit's worst wait on 8 cores, from the wire to a client. One run each, but two before.

| | median | after a lost prober | after a full restart |
| --- | --- | --- | --- |
| before, seed 387962 | 2.7 s | 7.0 s | 9.2 s |
| now, the same seed | 2.4 s | 5.7 s | 7.1 s |
| and with a quicker start, seeds 36620, 793951 and 917921 | 2.4 s | | 6.7, 6.1 and 7.0 s |
| four more runs, with twice the scouts | 2.4 s | 5.5 to 5.7 s, in the three looked at | 6.8 to 8.0 s |

After a restart it is the time to load and about 2.8 s; loading took 5 s in the slowest of these.
The quicker start is no garbage collection while modules load, which saves 0.1 to 0.3 s of a node's 1.7 s of CPU, and
bytecode made at set-up.

## Libraries without bytecode

On 4 cores the full restart was still late: 12.7 s, and 11.0 s when we ran seed 387962 again. We had put that down to
thirteen processes loading at once, and then suspected the stores' guard and Numba's cache. But `python -v` showed each node compiling hundreds of
library files from source. Set-up told pip not to make bytecode, and a node cannot make its own where the
environment forbids it, or where its user may not write, as in `deploy/`. The "bytecode made at set-up" above was only that of our own files.

| | without | with |
| --- | --- | --- |
| CPU to load an analyzer; an API node; a store's guard | 4.7; 4.8; 1.6 s | 1.4; 1.6; 0.5 s |
| the audit's worst outcome, on 4 cores | 11.0 and 8.3 s | 5.7 and 5.6 s |
| from the restart to the alert for a fault that began in the outage, on 4 cores, seed 387962 | 10.7 s | at most 4.4 s |

`make` now runs `compileall`, on every core. On one it takes 10 s, and 19 s more for the tools that tests need.

## What is left, and what was not built

- *Listing the batches while the kernels load.* By those logs it would save 1 to 2 s, and the APIs would then be last.
- *Waiting longer for a prober that is live.* It would leave fewer outcomes unknown on a starved machine. But a prober that
  was cut off is live again, and its report is gone; the worst case would be back.
- A prober also takes a new epoch when its batch numbers run out, about every two months. Some of its last 3 s of
  outcomes will then be `insufficient_evidence`.
