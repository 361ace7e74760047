# AUD1: With one damaged disk the stores restart slowly, and meanwhile advise giving up writes that they are saving

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/store/test_log_read_again.py`; `tests/ledger/store/test_store_rules.py::test_nobody_is_told_to_give_up_a_damaged_store_while_its_last_writes_may_still_be_saved`

**How it showed.** The audit's run `changes` kills all three stores and damages one database. 3,508 sampled outcomes came up to 11.1 s after the stores' return (P7).
In another run `/status` asked for `give-up-store`, and the stores then went on without it (P38).

**Cause.** The damaged store had the longest log. It failed three starts, 0.9 s apart, and the others then took 3.4 s to copy its last entries. Before each new round, each guard
asked the stopped etcds for a quorum, and parsed its whole log again. The advice did not know that a rescue was under way.

**Fix.** A guard that has only just waited with the others does not ask them first. It parses only what follows the part of its log that it has already found sound, if that part's
SHA-256 is unchanged; a file's size and time would not show a flipped bit. Each guard reports which rescues it has tried in vain, and `give-up-store` is advised only once all have.

**A wrong guess.** We took the parsing for the whole cause. With only that mended, the rounds were still 0.8 s apart, and the slowest outcome took 9.0 s in a run that needed no rescue.

**What is not shown.** A second reading of a made-up log of 90,000 records takes 0.09 s, where the first takes 0.42 s. The gain for a whole restart was not measured: in the one run with both changes
(slowest outcome 6.0 s) the damaged store was not chosen to start, and with the tests' short logs old and new were alike.

**Later.** At `91ab07e6`, `changes --seed 9975` again had 3,541 late outcomes, the slowest after 10.6 s. They were not traced, so the slow restart may not be mended. The wrong advice did not come.
