# REG1: Heavy loss on the way to stalled hosts gets no alert

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stalled_hosts.py::test_heavy_loss_on_the_way_to_stalled_hosts_is_given_its_rate`

**How it showed.** This test passed at `fd35bc44` and `093fb3be`, and failed from `a11c7abe`.

**Cause.** Only the draws had moved. Without numbered copies, such a ToR was found by luck, for two reasons.

- While no probe of a run had been answered, the analyzer took those that ended above the ToR to have reached the host too, with their copies missing.
- The screen ignored every loss on the way to a slow host.

**Fix.** Such probes are told of apart, if the run lacks both of the ToR's copies in several places and seldom just one (`analyzer/runs.py`). A lossy mirror does the opposite.
The screen counts a run that lost three or more so, against the chance that their copies went missing. The page now comes while many losses are still untold, so its rate is taken from within the runs whenever that is higher.

| seeds 65100100 to 65100109 | paged in the fault's 9 s | after, s |
| --- | --- | --- |
| `fd35bc44` | 4 | 2.2 to 6.0 |
| `15dbbdfc` | 6 | 1.5 to 8.8 |
| with the fix | 10 | 1.0 to 2.5 |

**An attempt that failed.** The screen's part alone made a suspect after 4.5 s, whose rate read a sixth of the truth. It was never proved.

Quiet loss there is [N121](N121.md).

On 80 new seeds with stalled hosts below a sound ToR, whose mirror was lossy, policed, late or flickering, there was no alert.
