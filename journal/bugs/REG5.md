# REG5: A border that goes off as its twin dies, across a restart, is paged alone

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_off_across_a_restart.py::test_where_one_goes_off_and_the_other_dies_within_the_gap_they_share_one_true_page[border-1-border-0]`

**How it showed.** This test passed at `fd35bc44`, and failed from `093fb3be`: the border that was only off got a critical page at 16.1 s.

**Cause.** The restart has no part in it. Both borders come back as the scenario ends, at 16 s. The first loopback that reached each one ended the doubt between the twins,
while their links from the other prober still read as dead. The deaths on those were forgotten only if one twin stayed away. The gap lasts a review or two, so it takes the right draws: none of 21 new seeds met it.

**Fix.** As soon as either is back, both are judged afresh (`evidence/twins.py`). On those seeds a twin that stayed dead was paged as before.
