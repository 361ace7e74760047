# N350: Loss at a ToR with no mirror gets no notice if its trial begins again

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_notices.py::test_loss_at_a_tor_with_no_mirror_is_noticed_though_its_trial_begins_again`
- **Found by:** the tests of the simulator, once other fixes had shifted its random draws

**How it showed.** `test_a_tor_with_no_mirror_that_eats_replies_gets_a_notice` failed: a ToR ate 1% of its replies for 5 s, and got no `unobserved_loss` notice.

**Cause.** With no copies, those losses fit the ToR's hosts about as well, and now and then a weighing gives them all to the hosts. The trial then starts over. The notice
asked for one trial that had been promising for 3 s without a break. Weighings went to and fro like that on `d24d86c` too.

**Fix.** The 3 s run on through breaks of under 3 s. Only the notice changes, and no probe. Both tests failed without the fix.

**Old and new.** Seeds 0 to 5 of that case: 2 had the notice in those 5 s, and now 4. In the one of the other two that was traced, a host of the rack was slow, which holds the notice back by design.
