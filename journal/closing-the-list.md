# Closing the list of wrong answers

Every bug on the list that `5743450` left is mended and has a test, but for part of B-V2. One whole sweep of 112 new seeds found four runs with a false statement, and those are mended too.
That closes the list. It does not mean that no wrong answer is known: later runs found more, and [the known issues](../README.md#known-issues) have them.
[The last section](#the-list-line-by-line) has what shows each line, and what is missing.

## The sweep

Seeds from 7800000, at the release (`5743450`) and at `3093722b`. Each cell gives the release first.

| family | runs | due | in time, % | late | never | median, s | sound switches named |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `production` | 40 | 661 | 86.99, 86.69 | 21, 23 | 65, 65 | 1.29, 1.32 | |
| `real-gear` | 16 | 237 | 89.45, 88.61 | 4, 5 | 21, 22 | 1.14, 1.04 | |
| `beside-loud` | 16 | 16 | 93.75, 93.75 | | | 0.62, 0.68 | |
| `innocent` | 12 | | | | | | 0, 1 |
| `flickering-mirrors` | 16 | | | | | | 1, 0 |

No faulty switch read healthy past its deadline in either. The 30 runs that were also made just before the layout move were identical but for CPU time.

| what was wrong at `3093722b` | runs | now |
| --- | --- | --- |
| a false page | 1 | [N949](bugs/N949.md) |
| a false notice | 3 | [N950](bugs/N950.md), [N951](bugs/N951.md) |
| a true `blind` that the checker refused | 2 | the checker accepts it while all mirrors are off |
| a rate | 2 | [N952](bugs/N952.md), [N965](bugs/N965.md) |
| a direction | 2 | [N956](bugs/N956.md) |
| a late all-clear | 2 | open: [N966](bugs/N966.md) |
| `loss` for a black hole; a link left out | 3; 1 | open, vague and not false: [N4](bugs/N4.md) |

**The sweep was not run again after these fixes.** The draws have moved since, so the same seeds are now other runs. N949, N951 and N952 are shown by cut-down tests, and not on their seeds.

## The reported cases

| case | when run again |
| --- | --- |
| U1, with a real Alertmanager | paged 0.91 s after the death |
| F2 | paged 1.9 and 2.1 s after the maintenance |
| F3 | 5% loss alerted after 0.8 s, and not blind |
| F4 | delivered after 2.4 s |
| `links:6800000` | nothing false ([N948](bugs/N948.md)) |
| 13 seeds of V1, V3, V4 and V5 | 12 had nothing false, which shows little on other draws. `production:5300019` gave 0.037% for 0.16%, first told after the fault had ended; the rule was widened, and that seed not run again |

Not run again: F1's aged ledger, the two scenario files on real processes, and the `tenth-production` drill.

## Replaced tests, checked by someone who did not write them

| test or check | found | done |
| --- | --- | --- |
| `checks/either.py` | an excuse: it passed such a page in any fabric, for causes far apart, and a host's port for a whole switch | tightened; `tests/lab/checks/test_either.py` |
| `test_off_across_a_restart`, `test_full_queues`, `test_cut_off_pod` | weaker | tightened |
| `test_held_for_maintenance` | its run was cut short | tightened |
| `test_leaving`, `test_reload` | weaker | tightened |
| `test_a_receiver_that_knows_only_alerts_is_not_said_to_be_failing_after_an_outage` | stricter | |
| `test_total_loss`, split for [N970](bugs/N970.md) | as strict | |

The outside judge has no notion of `either`. It rejects such a page in the world where nothing is broken, and a group's page that is filed under its sound member.
Twins beside a third switch look the same in both worlds only but for the hash.

## The sweep from 8200000

It ran once [CELL2](bugs/CELL2.md), [CELL4](bugs/CELL4.md), [N981](bugs/N981.md), [N990](bugs/N990.md), [WIRE3](bugs/WIRE3.md), [WIRE4](bugs/WIRE4.md) and N973 to N978 were mended.

| campaign | runs | faults due | in time | late | never | p50, s | in time at `5743450`, on other seeds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `production` | 40 | 631 | 88.3% | 17 | 57 | 1.56 | 87.0% |
| `real-gear` | 16 | 189 | 85.7% | 2 | 25 | 1.12 | 89.5% |
| `beside-loud` | 16 | 16 | 93.8% | 0 | 1 | 0.56 | 93.8% |
| `innocent`, `flickering-mirrors` | 24, 16 | 0 | | | | | |

No sound switch was named, no due fault read healthy once overdue, and every alert resolved in time. Six runs said something false:

| seed | what | mended as | that seed again |
| --- | --- | --- | --- |
| `flickering-mirrors:8200015` | hosts' drops were called `network_timeout` | [N992](bugs/N992.md) | right |
| `real-gear:8200006` | a dead ToR was `out_of_service` | [N993](bugs/N993.md) | right, as far as its page |
| `real-gear:8200006` | a ToR that could not be alerted read healthy | [N995](bugs/N995.md) | not run |
| `real-gear:8200010` | `across` for loss on the way up | [N994](bugs/N994.md) | right, for its first 41 s |
| `beside-loud:8200003` | a false `ambiguous_loss` | [N996](bugs/N996.md) | not run |
| `innocent:8200014` | a false `hosts_off` | [N997](bugs/N997.md) | right, for its first 19 s |
| `production:8200029` | a mended ToR paged again, for 100% | [N998](bugs/N998.md) | right |

`production:8200035` left three quarters of its lost probes undecided, where half may be. A border ate all that the probers sent it, so most likely those left no trace; it was not traced.
Sixteen runs had a late notice, and 31 too few switches that read healthy.

**What the causes had in common.** Three came from judging old evidence by what is known now: a fault that had lapsed (CELL2), links that still read as dead (N998), a count from before the fault (N990).
Three came from a wider fault winning only because it is cheaper to suppose (N4, N981, [N991](bugs/N991.md)); an alert now widens only by losses that lie off what it names.
Two came from loopbacks that shrink on their way (N993, N994). None of the tests that had become expected failures was traced to a changed rule; no commit was bisected.

## The sweep from 9100000

At 376c569a, 76 runs. Three said something false. The other 36 were run later, and are in the next section.

| job | runs | faults due | in time | at 5743450, on other seeds |
| --- | --- | --- | --- | --- |
| `production` | 16 | 259 | 92.7% | 87.0% |
| `real-gear` | 16 | 249 | 91.6% | 89.5% |
| `beside-loud` | 16 | 16 | 100% | 93.8% |
| `flickering-mirrors` | 16 | | | |
| `innocent` | 12 | | | |

| seed | what was wrong | bug | replayed with its mend |
| --- | --- | --- | --- |
| `innocent:9100013` | four sound switches were paged | [TRU13](bugs/TRU13.md) | right, at cfa9218c |
| `innocent:9100014` | a false `hosts_off` | [TRU12](bugs/TRU12.md) | right |
| `beside-loud:9100011` | a false `last_hop_loss` | [TRU11](bugs/TRU11.md) | right |

No overdue fault read healthy. `real-gear:9100001` failed the lab's check that its noise had an effect: a stall was behind a host's firewall. The sweep was not run again after the mends.

On real processes at the same commit, `tenth-production` with seed 9100101 passed the drill's own checks: 60 of 60 faults, none false, median 1.55 s, worst 4.13 s. The outside judge was not run on it.
Seed 9000101 at 5db2fba5 also had 60 of 60 and none false, but one all-clear took 72 s ([N966](bugs/N966.md)). A dead switch reached a real Alertmanager in 0.81 s and 1.06 s, in two runs.

## The rest of that sweep

At 148eb055: `production:9100000-9100023` and `innocent:9100000-9100011`. No sound switch was named, no overdue fault read healthy, and no notice lacked its cause.
`production:9100007` told a ToR's fault as two bad links ([TRU14](bugs/TRU14.md)).

All 112 together, counting every fault that the checks require an alert for. The table above counts six fewer in `production`, and seven in `real-gear`.

| job | runs | faults | in time | at `5743450`, seeds from 7800000 |
| --- | --- | --- | --- | --- |
| `production` | 40 | 671 | 87.9% | 87.0% of 661 |
| `real-gear` | 16 | 256 | 90.2% | 89.5% of 237 |
| `beside-loud` | 16 | 16 | 100% | 93.8% of 16 |
| `innocent`, `flickering-mirrors` | 24, 16 | | | |

The two parts of `production` gave 92.8% and 84.7%, so the first 16 runs had flattered it. The release was not run on these seeds.

| seed that said something false | run again | now |
| --- | --- | --- |
| `innocent:9100013` | cfa9218c | no alert, and no false statement |
| `production:9100007` | cfa9218c | passes every check. The ToR is named whole from the first, so only TRU14's test shows the fix |
| `innocent:9100014`, `beside-loud:9100011` | d9a2c93c | pass every check |
| `whisper:8200002` | 148eb055 | nothing false, even before [TRU15](bugs/TRU15.md)'s fix |

`production:9100009`'s ToR, which was never paged, now is after 3.2 s ([CORE3](bugs/CORE3.md)). The other runs were not repeated after these mends.

## The list, line by line

Each bug's file names its tests in full. Paths are under `tests/`, and `sim/` is `lab/sim/`.

| line | shown by | missing |
| --- | --- | --- |
| the release's "Wrong answers": [N938](bugs/N938.md), [N937](bugs/N937.md), [N918](bugs/N918.md), [N550](bugs/N550.md), [N773](bugs/N773.md), [N543](bugs/N543.md) | their tests. The others are under 3 and 5 | N918 is mended by saying less: a listed probe can still be another switch's |
| [N902](bugs/N902.md), [N901](bugs/N901.md); [N835](bugs/N835.md) | `sim/test_off_across_a_restart.py`; `sim/test_cut_off_pod.py` | |
| [N911](bugs/N911.md); [N915](bugs/N915.md); [N946](bugs/N946.md) | `sim/test_dead_since_the_backup.py`; `notify/test_kept_pages.py`; `sim/test_cut_off_in_a_gap.py` | |
| 1. A fault that grows pages anew, and history keeps the worst: [U1](bugs/B-U1.md), [U8](bugs/B-U8.md) | `notify/test_growing_alerts.py`, `localizer/test_growth.py` | |
| 1. Two cables are two: [U2](bugs/B-U2.md), with [U9](bugs/B-U9.md) and [U13](bugs/B-U13.md) | `sim/test_several_links.py` | |
| 1. Events stay ordered | `alerts_ordered`, in every drill | |
| 1. An api node's start: [F1](bugs/B-F1.md) | `api/test_old_alerts.py`; [with 108,000 events](alert-summaries.md) it takes 1.2 to 1.6 s | its first start on an earlier release's ledger took 13.8 s there; see [CHG3](bugs/CHG3.md) |
| 1. Memory survives a restart: [F2](bugs/B-F2.md) | `sim/test_held_for_maintenance.py`. Its scenario on real processes was paged 1.3 s after the maintenance, with nothing false | that drill failed `outcomes_decided`: 1,925 lost probes were undecided, where 1,096 may be. Not traced |
| 1. [F3](bugs/B-F3.md); [F4](bugs/B-F4.md) | `topology/test_reload.py`; `notify/test_awkward_receivers.py`; [their cases](#the-reported-cases) | |
| 2. Ten rules, and rule 1's miss listed | [exit-rules.md](exit-rules.md), [N947](bugs/N947.md); on real processes, the drill below | |
| 3. The same bytes: [N200](bugs/N200.md), [N115](bugs/N115.md), [N559](bugs/N559.md), [L19](bugs/L19.md), [W2](bugs/W2.md), [N872](bugs/N872.md) | `sim/test_same_packets.py` and their tests, [checked by someone else](#replaced-tests-checked-by-someone-who-did-not-write-them) | |
| 3. [N943](bugs/N943.md) | `topology/test_leaving.py`, likewise | |
| 4. One check for notices: [V4](bugs/B-V4.md), [U4](bugs/B-U4.md) to [U7](bugs/B-U7.md) | `localizer/test_notices.py`, `sim/test_host_ports.py` | [N970](bugs/N970.md)'s notice is still absent, though nothing false is said |
| 5. No detail that was not shown: [V1](bugs/B-V1.md), [V3](bugs/B-V3.md), [F6](bugs/B-F6.md) | `sim/test_cut_through.py`, `localizer/test_black_holes.py`, `localizer/test_rise_to_critical.py` | wrong kinds have come again: [TRU17](bugs/TRU17.md). `production:5300019` was not run again. N4 and N123 are vague, and were left |
| [V2](bugs/B-V2.md): a faulty spine reads healthy | `prober/test_rates.py` | **open at ToRs:** one that loses under 0.5% of only its largest packets upwards may read healthy, with that limit listed |
| [V5](bugs/B-V5.md): late all-clears | `localizer/test_all_clear.py`; none in the 112 runs | rarer ones: [N966](bugs/N966.md) |
| [F5](bugs/B-F5.md): a false all-clear | `sim/test_flapping_in_a_failover.py`. Its scenario passed on real processes, with no all-clear | |
| [U10](bugs/B-U10.md) to [U12](bugs/B-U12.md) | `topology/test_check.py`, `cli/test_missing_parts.py` | |
| 6. [U3](bugs/B-U3.md); [G1](bugs/B-G1.md) | `api/test_old_topologies.py`; the importers' tests and `analyzer/test_direction.py` | |
| 7. [G9](bugs/B-G9.md) | `ledger/test_stale_reads.py`, which got the stale read in 4 of 4 runs | `etcdutl` is tested with a script in its place |
| `tenth-production` on real processes | seed 9200101 at cfa9218c, on 8 cores: 60 of 60, none false, median 1.48 s, worst 3.38 s. The outside judge passes it | |
| U1 reaches a real Alertmanager within 10 s | 0.86 s | |

That each older test fails without its fix rests on its bug's file. It was checked again only for TRU13 to TRU16 and CORE3.

**What the last mends taught.** Two of the four controls that were added for lost pages first paged a sound switch ([N673](bugs/N673.md), [TRU16](bugs/TRU16.md)). Neither showed in the bug's own case or in 180 pinned simulations.
Both showed within minutes of running the sound look-alike with one more thing wrong.
