# TRU16: A sound ToR is paged for a black hole of its whole leaf

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_two_uplinks.py::test_replies_that_only_a_count_puts_on_one_link_do_not_clear_its_leaf`

**How it showed.** No ToR of a pod ended IP-in-IP, and a leaf ate 5% of the replies with their copies. A ToR was paged for its link to that leaf in 2 of 8 runs.
Before [CORE2](CORE2.md)'s longer count it was in none of 8, though the test fails there too.

**Cause.** By chance one ToR's count showed which uplink its replies died on ([N532](N532.md)). The other ToRs lost as many, but by no known link, so those did not count against the leaf.

**Fix.** They do now, unless a known fault explains them (`controls.is_far_end_clear`).
With two leaves of four eating 20%, two ToRs were paged in one run. So CORE2's count must now also rule out any half of the uplinks, and not just any one.

**Cost.** In those runs the leaf is not paged either: see N532.
