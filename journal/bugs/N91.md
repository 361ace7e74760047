# N91: Readers of the history make a reader that keeps up get its outcomes late

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_turns.py::test_a_reader_that_keeps_up_with_the_outcomes_waits_for_none_that_reads_their_history`

**How it showed.** In the audit's run `stutters` (seed 9002, on a machine that was short of CPU), 300 readers asked for the outcome feed from its start and never read.
The readers that were following it got no page for 10 and 14 s, and 3,986 sampled outcomes reached them late (P7). Alerts were not delayed.

**Cause.** All pages of outcomes took turns in one queue, and a page of the history has two million rows.

**Fix.** A reader whose cursor is within 128 batches of the feed's end takes its turn in a queue of its own.

**Cost.** Four pages may be made at once, not two. A request also asks the ledger where the feed ends, in a read that is shared.
Readers that keep up still wait for each other.
