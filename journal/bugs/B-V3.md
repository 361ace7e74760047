# B-V3: An alert gives a kind or a rate that was not shown

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_random_loss_that_shows_in_the_surviving_repeats_is_no_black_hole_however_many_others_die`, `tests/localizer/alerts/test_rise_to_critical.py::test_a_recount_does_not_average_a_faults_last_losses_with_the_strays_after_its_end`
- **Found by:** a sweep of new seeds

| what was said | cause | fix |
| --- | --- | --- |
| `congestion`, for flapping loss of 7.8% (`production:5200023`) | a count that spanned the pauses made the losses seem to cluster | fresh probes must show congestion again: [rule 6](../exit-rules.md) |
| `blackhole`, for random loss of 6.9% (`:5300019`) | 623 lost flows died again before the proof, and one after it. They were presumably a policer's, behind an overrun mirror. They outvoted 15 of 77 other repeats that lost one probe there | if the surviving repeats lose probes there at the fault's own rate, it is random loss, however many others die |
| 0.27%, for 1.4% (`loud:5300009`) | the recount averaged over the fault's end. It left out its longest step, but two were long | it finds where the rate fell, and counts only from there |

`loss` for a black hole (`production:5300025`) is true, though vague, and is left as it is.
