# FULL1: At full size a few faults are paged late, one read healthy, and more switches read partial

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_top_ups.py::test_a_tor_passes_only_on_so_many_probes_that_the_promised_loss_would_have_taken_one`, `tests/localizer/test_healthy.py::test_the_promised_loss_passes_no_more_often_than_the_promises_chance_of_a_miss`

**How it showed.** In three runs of `larkfield-production` at `fec32a2b`, four of 900 faults took 10.0 to 14.2 s; at `37749f4b` three did. On seed 63901, `tor-58-38` lost 0.1% towards its hosts and read healthy in one reading after its deadline.
On seed 63902, where the host withheld as little CPU from both, p99 rose from 6.6 to 9.5 s and `partial` from 12 to 17%. [The scoreboard](../scoreboard.md) has every run.

**Cause.** Not traced. Three runs cannot tell a cost from chance. The check for echoes and the stricter `healthy` are new in these runs.

**Fix.** None tried.

**Since then.** `healthy` is a test that lets a due fault pass about once in 400, so one in 900 is to be expected. Doubling what each loss costs would take about 10% more probes. One other hole is mended: [WRG1](WRG1.md).
On two simulated seeds of 1,200 switches at a lean pace, `partial` was 2.6% and 4.1% at 0.2.0, 2.4% and 2.7% at fd35bc44, and 2.5% and 2.4% after WRG1. It was not measured again at 12,000.

**Fix of the false `healthy`.** The test now follows from `promise.miss_chance`: see [the journal](../earned-healthy.md). A ToR needs 9,210 probes where it needed 6,250.

**Left.** A machine that cannot send over nine tenths of the plan now reads `partial` at every ToR, and the few late pages were not traced. Neither shows below full size.

**It has no expected failure.** Its old one showed the false `healthy`, which is mended, and now passes by arithmetic and not by luck. A ToR with too few probes rightly reads `partial`, so a small test could only demand a false `healthy`. What is left is [X12](X12.md)'s shortage of CPU at full size. No seed was tried.
