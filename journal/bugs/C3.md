# C3: An acknowledgement in flight across a restore loops for ever, and then takes a later alert

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/test_acknowledging_after_a_loss.py::test_an_alert_that_is_only_in_memory_is_refused_and_not_tried_for_ever`, `tests/ledger/test_acknowledging_after_a_loss.py::test_an_acknowledgement_that_is_only_in_memory_is_written_again_before_it_is_confirmed`, `tests/ledger/test_acknowledging_after_a_loss.py::test_positions_that_were_used_again_are_read_again`

**How it showed.** On a real cluster the request hung, and the stores went from 15 to about 125 commits a second. Over 30 s later
a new alert was marked as acknowledged by someone who had never seen it. For about half a second after the ledger went back, an
api node could also confirm from memory an acknowledgement that was lost.

**Cause.** `History.alert_state` trusted the alerts that it kept in memory.

**Fix.** They are checked against the ledger before they are used. The bug was found and fixed twice, also as S10; one fix and
both sets of tests were kept. (Commit 3135e38.)
