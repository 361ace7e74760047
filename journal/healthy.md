# What `healthy` means

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**A switch is healthy if 0.1% loss that began 10 s ago would have been alerted by now, or be under suspicion.**
It used to mean only that enough probes were crossing it at this moment. All runs here were on 8-core virtual machines.

## After a start or a gap

Two audits (seeds 45120 and 795810) saw a ToR called healthy for a reading or two after every process had been killed. Its fault
had begun during the outage, and had been watched for about two seconds. Neither seed showed it again, since the alert
usually wins that race. `drills/gaps.yaml` begins 21 faults in three kinds of gap, with fewer scouts. The old code
called one of them healthy in one run of two; with the usual scouts, in none of two. `tests/localizer/test_coverage.py` needs no luck.

| option | |
| --- | --- |
| nothing is healthy for 10 s after a localizer starts | not built: it misses gaps in probing, in a mirror and for maintenance |
| count from the last gap | not built: a dip of half a second would cost as much as an outage |
| count the probes of the promise's own 10 s | kept: `localizer/vigil.py` |

The promise needs about 9,700 probes in each direction, early enough to leave 2 s for the pursuit. So each report is counted
once, and a switch is `too_few_probes` until the count is there. A mirror that is silent or lossy, or maintenance, wipes the count.

| probes, against the rate needed | healthy after a start or a long gap | a gap that costs nothing afterwards |
| --- | --- | --- |
| 4 times: ToRs | 3 s | 5 s |
| twice: the switches above them | 5 s | |
| 1.1 times: under a cap | 8.5 s | |

`ready` does not wait for it. The price is in the audit, whose nodes fail 6 s in every 8: readings with under half of the
switches healthy went from 3 or 4% to between 8 and 14%. Much of that is a localizer that returns and takes charge with
no count of its own. It could be handed its standby's; we left that, since it errs on the safe side for 5 s.

**Suspicion.** A case that is strong enough to be a fault, and has named no switch, used to make its suspects `partial` after 16 rounds.
Now it does after the 2 s that the count allows for a pursuit. That matters little. In 40 `mixed` simulations it changed 2 readings
of 113,959. In 8 of `whisper`, a faulty switch was healthy in 98 of 115 readings between its third second and its alert, for 110 before;
0.01% is below what `healthy` speaks of.

**An alert's clean spell** began again whenever every localizer had been away, so in `gaps.yaml` seven alerts were open over 60 s after
their faults. The spell is now in each view, and goes on from there. The gap itself does not count.

## A swamped capture

`benchmarks/swamped_capture.py` lets one analyzer of three, or all, run for only a share of the time, on a tenth of Larkfield, and
begins 20 faults. A capture's 96 MB hold over a second of copies there. At full load they hold a tenth of that, so we also cut them to 6 MB.

| queue | copies lost | copies waited, median | runs | worst alert | late, of 20 |
| --- | --- | --- | --- | --- | --- |
| long | none | 0 | 9 | 2.0 s | 0 |
| long | 18%, 40% | 0.7 s | 2 | 3.0 s | 0 |
| long | 20 to 53% | 1.0 to 1.2 s | 6 | 4.8 s to never | 0, 0, 0, 1, 2, 3 |
| long | 22 to 70% | 1.5 s or more | 9 | 5.8 s to never | 0 in two; 4 to 14 |
| short | 2 to 14% | 0 | 8 | 3.0 s | 0 |
| short | 19 to 36% | under 0.05 s | 7 | 3.8 s | 0 |
| short | 70 to 80% | under 0.2 s | 3 | never | 2, 3, 13 |

I expected the share lost to be what matters. It is the wait: a burst is summed up 0.8 s late at most, and then has no copies at all.
So there are two rules, and either makes every switch `partial`:

- **A capture has been over 0.8 s behind for half a second.** This is new. The rule below needs an overflow, which a small fleet is slow to reach.
- **A capture overflows, and over a tenth of the census's copies are missing.** The tenth was a guess, and stays. It began to act where 13 to 20% of all
  copies were lost. Nothing was late up to 36% here, but [on separate machines](separate-machines.md#what-gives-way) 15% held and about 30% did not.

No late fault read healthy in any of these runs, with the first rule or without. `tests/analyzer/test_swamped.py` shows a swamped capture on real processes.

## Behind a dead switch

With one border of two dead, three probes in four die. `drills/dead-border.yaml` failed on three seeds of three: 10 to 12% of the
undisturbed switches were `partial`, where 5% are allowed. The simulator showed two causes. A rack's scouts were left at just the rate needed, and each NIC's keep
to one flow, so the count swung widely. And a switch has eight solo tours, of which one or none might avoid the dead border both ways.

- The localizer works out what share of flows the dead switches spare (`topology/multipath.py`), and asks for up to four times the scouts and
  solo tours there. The factor is whole, so a dead border of 16 or leaf of 8 changes nothing.
- A solo tour goes home by the way that it came.
- Racks got a `hosts_silent` notice for what the border had dropped. That is now allowed for, with three deviations for chance.

Six seeds then had 0.6 to 2.3% `partial`, for about 65% more probes. A switch whose only ways lead through the dead one stays `partial`, rightly.

`dead-switches.yaml` had failed once on coverage, and the record was lost. Six seeds of the old code passed with at most 0.06% `partial`, and so did
a starved run. Its dead border of three does thin the probes in the same way, but **that this was the cause is a guess.**
