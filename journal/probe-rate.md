# The probe rate, and what happens after the first missing reply

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** A ToR that drops 0.1% going down to its servers can only be caught by a probe that goes to one of
those servers, and such a probe tests one rack. No inference helps until the first probe is dropped, and at R probes
a second for each rack that takes 1000/R seconds on average and 4.6 times as long at p99. So the time to alert is an
exponential wait, which is bought with probes, plus a pursuit, which is bought with design.

## The rate

`rates.py` derives it from the promise: the chance that no probe is dropped in the time left after the pursuit must be
at most `miss_chance`.

    needed = ln(1 / 1e-4) / (0.001 x (10 s - 2 s) x 0.95) = 1,212 a second

0.95 is the share of first drops whose pursuit succeeds, and 2 s is three times the pursuit's usual length. A switch
is *healthy* while it gets `needed` in every direction. At first we sent `headroom` (2; [now 4](pursuit-time.md)) times that, for two reasons: the p99 of
the wait halves, from 3.8 s to 1.9 s; and a rack stays covered while up to half of its hosts are stalled.

## The pursuit: send the same flow again

The design we started from waits for more loss among probes with fresh ports, towards a suspect *rack*. But the drop
may have been at any of eight hops, and the prober does not know the path. Options:

| option | why not, or why |
| --- | --- |
| Learn every flow's path in advance | 200,000 NICs x ports of state, stale after each routing change |
| More probes to the rack, fresh ports | finds a ToR's fault, but dilutes a leaf's 8 times and a spine's 384 times |
| **The same 5-tuple again** | the same path, whatever it is; the same size, chip, link and black hole too |

Repeating one flow had two more gains that we had not counted on. Every probe of the burst shows the path, so the next
hop of a probe whose copy was eaten is known without inference. And the burst measures, at that moment and at those
very mirror points, how many copies are being lost. So there is no need to wait for late copies: a copy that is late is
a copy that is lost, at a measured rate. The design allowed 1.8 s for that wait; we take what has come after 60 ms.

Only bursts are evidence. They are sent after the suspicion that caused them, so the evidence is never selected by the
loss that it is meant to show.

## What went wrong

- **We blamed both borders for our own queue.** In the very first drill the lab fell two seconds behind. Whole bursts
  then had no copy and no reply, which is just how a dead border looks. The prober now watches its own wire: a tour
  that comes home late met no host, so the delay is ours, and then probes that left no trace are not evidence.
- **Following leads can cause leads.** The same lag made every tour look lost, and the pursuit of those kept the lab
  behind: `quiet-loss` ran at 250,000 probes a second, and missed a fault. The time after which a probe is overdue now
  grows with the wire's own lateness, and the allowance for pursuit halves while it is congested.
