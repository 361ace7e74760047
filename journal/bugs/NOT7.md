# NOT7: Replies that a bonded ToR drops are told as `last_hop_loss` at its partner

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_true_notices.py::test_replies_that_a_bonded_tor_drops_are_no_loss_at_its_partners_hosts`

**How it showed.** In `bonds:62000013`, for 9 s. It was first filed under [ALR11](ALR11.md).

**Cause.** A proved fault at the partner voids that finding. But the notice came half a second before the proof, and then outlived its gap.

**Fix.** At a pair, sudden loss at the hosts must last 5 s, not 1.5. And the partner's alert ends the notice.
