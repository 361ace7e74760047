# No ledger write takes effect late

A write that would mislead if it came late carries an etcd lease of 2 s, taken for that call alone.
A change of maintenance also names the revision that it was decided on, from the client all the way to etcd.
Maintenance expires by the wall clock: after 4 hours by default, and a week at most.

## The problem

With one store paused for a second, a start of maintenance timed out there and succeeded at the next store. It was then
ended. The paused store woke, applied its copy of the start, and the switch was muted for good. Every write was then read
for the same two faults: a copy that undoes a later write, and a write that applies long after its caller gave up.

| write | a copy after a later write | long after its caller gave up |
| --- | --- | --- |
| maintenance, registration | had no condition; now a compare-and-set | lease |
| alert, acknowledgement | refused by its `seq` | was applied, as stale news; lease |
| epoch, a webhook's first position and its claims | refused by a count | lease |
| the flag for a full disk | had no condition; now a compare-and-set | set right within 5 s |
| intent | refused by its fence | allowed: its probes were never sent, and get `insufficient_evidence` |
| seal, trim, a webhook's release | refused | allowed: each is still true |
| coverage | refused by its revision | allowed: a view carries its age |

The same fault was one layer up. A paused API node carries out a request when it wakes, though the client went to the other
node long ago. So the client sends `as_of` with maintenance, and always the alert's `seq` with an acknowledgement.

## Options

etcd's conditions cannot read a clock.

- *A counter that writers advance twice a second, as a clock.* No extra commit, but it stands still when nobody writes.
- *One lease for each process, renewed.* A renewal also keeps that process's held-up writes valid.
- *A lease for each call* (chosen). etcd refuses a put on an expired lease, and with it the whole transaction. Taking the
  lease needs a quorum, so stores without one are never sent the write. It costs a second commit: an alert is confirmed
  in 6.1 ms at the median. Intents and seals are most of the writes, and do not pay it.

A lease was not used for the expiry of maintenance, since each new leader starts every lease's time again.

## The limit

If the quorum is lost in the milliseconds between the lease and the write, the write can sit in the leader's log, and commit
when the quorum returns. A new leader also renews the lease. No protocol rules that out. It is ordered before all that is
written after the return, and an alert carries the time of its decision. For a script that passes no `as_of` or `seq`,
see [plain-requests.md](plain-requests.md).
