# N21: While work is short, a loud fault waits behind the neighbours that it makes suspects of

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_bounded_work.py::test_a_loud_fault_is_weighed_before_the_neighbours_that_it_makes_suspects_of`

**How it showed.** After the fix for [X1](X1.md), a dead leaf above 28 ToRs was not weighed for 7 s, nor alerted (`beside-loud:910037`, and `:910029`).

**Cause.** Suspects were ordered by their wait over their last cost, which put new and cheap ones first, and the cost still had the
penalty of a stage that the trial had left.

**Fix.** The claim is worked out afresh in each pass, and rises up to 16-fold with how much a switch's losses have grown since it was weighed
(`trials._claim`). Both are alerted in under a second.
