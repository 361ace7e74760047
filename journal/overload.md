# Larkfield on one machine, and what gives way when it does not fit

> Its figures are from a method of probing and deciding that has been replaced: see [deciding.md](deciding.md).

**The problem.** The first full run on a quiet 32-core machine took 29 cores, lab included, and did not get slower: it
went blind. It found 226 of 300 faults in time. Half of Larkfield had passed on 16 cores, and we had assumed that twice
the cores would do twice the work. It cost 15% more for each half, and there was nothing left to absorb a hiccup.

## Where the cores were

`larkfield-census` sends almost no scouts, and still cost the lab 7.7 cores and the analyzers 3.3. So copies were the
cost, and their trains were short: each of 24 lab workers flushed every 2 ms, to six analyzers, in several sizes.

| on half of Larkfield | lab | analyzers | probers | copies/s |
| --- | --- | --- | --- | --- |
| before | 7.5 | 2.2 | 2.5 | 7.6 M |
| copies leave the lab every 8 ms; fewer workers; less marking ([scouts.md](scouts.md)) | 5.8 | 1.6 | 2.3 | 5.2 M |

The 8 ms are added to every copy's delay, so the lab became a little harder on the system, not easier. A prober spends
about 170 ns on a probe, of which the kernel has 45%, and writing, enciphering and matching it about 25%.

## Why it went blind

A burst is summed up 60 ms after it is sent. We did not capture the analyzers' queues in that run, but their sockets
could hold about a second of copies, and the `headroom` drill, where they did fall behind, lost its alerts the same way:
every burst looks as if no mirror worked. Three changes, which went in together:

- The capture's socket holds 96 MB, not 256. Dropped copies are measured and allowed for; late ones are useless.
- Each capture says how far behind it is, and owners wait that long before summing up a burst.
- A burst that lost probes, and missed the copies of a switch whose copies do arrive in the end, is sent again and summed
  up after 1.7 s. `late-copies.yaml`, with copies held 0.2 to 1.2 s, then alerts in 3.4 s at worst.

## Shedding

A prober slows its scouts when it falls behind, or when tours, which meet no host, come home late. The census is never
shed. Two things were wrong at first:

- Coverage saw the lower rate and asked for more tours to make up for it. It now allows for the pace.
- The pace fell to a tenth, though the scouts were not what was slow. It now stops just above the rate that the promise
  needs, unless the wire is choked outright, and below that rate switches are reported `partial`.

## Waking

On a small fleet the cost is not packets but waking up. Probers and analyzers now sleep through letters unless they are
expecting one. Together with fewer follow-ups and ledger polls, that took `bench` from 1.04 to 0.88 cores on a busy
machine, for up to 15 ms more at each step of a pursuit.

## A starved machine

**How we knew.** Four runs of `larkfield` at `58b5679`, meant to compare headroom 3 with 4, landed on a host that kept
the machine's cores waiting for 417 to 1,473 s of each run. All four failed, with medians of 1.1 to 5.3 s and up to 39
faults never alerted. The system had shed two thirds of its scouts and used no more cores than usual. So it was not
short of cores: it could not stand being stopped for a tenth of a second. That also explains the failures in
[results.md](results.md) that we had put down to load.

`benchmarks/starved_machine.py` stops every process at random for 30% of the time, 15 ms at the median and 0.4 s at most.
On half of Larkfield that gave the same picture, and a log of each lead showed the chain:

1. Copies were held up, so a tracer showed no path, and a known fault's leads were no longer explained.
2. Each was then marked, at 12,000 probes. Trains that were only late made more such leads.
3. Evidence with a whole analyzer's copies missing settled nothing, and brought cross-checks and second tries.
4. The marked allowance stayed overdrawn, and a new fault's lead waited for seconds.

| on half of Larkfield, starved; one run each | p50 | worst | marked for leads, by one prober | verdict |
| --- | --- | --- | --- | --- |
| before | 1.67 s | 7.3 s | 2.9 M | failed: 23% of switches `partial` |
| waits that follow the stalls; sweeps shed last | 1.38 s | 4.9 s | 1.1 M | passed |
| and a lead that shares a switch with another may not overdraw | 1.03 s | 2.7 s | not read | passed |

- An owner puts off summing up a round while some hop has shown under half of what passed it. It waits for three times
  the longest that it was itself lately kept waiting, so on a quiet machine a dark hop costs almost nothing.
- A missing train is waited for twice as long as the slowest recent tour took.
- Sweeps have only the square root of the headroom, and were shed in step with the scouts. So a pace that kept the ToRs
  covered left every switch above them `partial`. That was wrong at headroom 2 as well.
- A prober learned that it was behind only when a round ended, up to two seconds later, and had begun three more by
  then. It now looks before planning each.

The pace used to fall whenever one tour was late, which on a busy machine is always. It now follows the tours' mean
round trip, and falls from 25 ms on: a pursuit meets that delay about five times, so a tenth of the scouts is worth
some 20 ms. A prober starts at the promised rate, and keeps its own rate at first when it takes over another's racks.

That was not enough at full size. [send-window.md](send-window.md) has what was.
