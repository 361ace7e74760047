# Larkfield on one machine, and what gives way when it does not fit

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
