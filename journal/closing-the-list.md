# Closing the list of wrong answers

What was run to check that no known wrong answer is left, and what it does not show.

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
| `test_such_a_receiver_is_not_said_to_be_failing_afterwards` | stricter | |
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

At 376c569a, 76 runs. **It does not meet issue 39:** three runs said something false, and there was time for only 16 of its 40 `production` runs and 12 of its 24 `innocent` ones.

| job | runs | faults due | in time | at 5743450, on other seeds |
| --- | --- | --- | --- | --- |
| `production` | 16 | 259 | 92.7% | 87.0% |
| `real-gear` | 16 | 249 | 91.6% | 89.5% |
| `beside-loud` | 16 | 16 | 100% | 93.8% |
| `flickering-mirrors` | 16 | | | |
| `innocent` | 12 | | | |

| seed | what was wrong | bug | replayed with its mend |
| --- | --- | --- | --- |
| `innocent:9100013` | four sound switches were paged | [TRU13](bugs/TRU13.md) | **not mended** |
| `innocent:9100014` | a false `hosts_off` | [TRU12](bugs/TRU12.md) | right |
| `beside-loud:9100011` | a false `last_hop_loss` | [TRU11](bugs/TRU11.md) | right |

No overdue fault read healthy. `real-gear:9100001` failed the lab's check that its noise had an effect: a stall was behind a host's firewall. The sweep was not run again after the mends.

On real processes at the same commit, `tenth-production` with seed 9100101 passed the drill's own checks: 60 of 60 faults, none false, median 1.55 s, worst 4.13 s. The outside judge was not run on it.
Seed 9000101 at 5db2fba5 also had 60 of 60 and none false, but one all-clear took 72 s ([N966](bugs/N966.md)). A dead switch reached a real Alertmanager in 0.81 s and 1.06 s, in two runs.
