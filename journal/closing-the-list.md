# Closing the list of wrong answers

What was run to check that no known wrong answer is left, and what it does not show.

## The sweep

Seeds from 7800000, at the release (`5743450`) and at `3093722b`. Each cell gives the release first.

| family | runs | due | in time, % | late | never | median, s | sound switches named |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `production` | 40 | 661 | 86.99, 86.69 | 21, 23 | 65, 65 | 1.29, 1.32 | |
| `real-gear` | 16 | 237 | 89.45, 88.61 | 4, 5 | 21, 22 | 1.14, 1.04 | |
| `beside-loud` | 16 | 16 | 93.75, 93.75 | | | 0.62, 0.68 | |
| `innocent` | 24 | | | | | | 0, 1 |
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
