# WRG5: Localizers that fail in turn hand on a notice for ever

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_notices_at_a_takeover.py::test_localizers_that_fail_in_turn_hand_on_a_notice_only_while_its_loss_goes_on`

**How it showed.** As part of [OUT21](OUT21.md). In the simulator, with a takeover every 7 s, `last_hop_loss` still stood 34 s after its loss had ended.

**Cause.** Each new localizer kept an inherited notice for 12 s from its own start, however long ago anyone had found it.

**Fix.** A view says for how long each such notice has gone unfound, and the 12 s run from then.
