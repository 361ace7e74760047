# ALR8: A sound spine gets a warning where every switch loses the most that counts as background

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_proof.py::test_a_neighbours_background_does_not_lift_a_few_losses_above_the_bar`

**How it showed.** In `production:61000013` a sound spine got a warning of 0.025%, beside a leaf with a proved black hole.

**Cause.** The proof had 12 losses in 47,311 probes. About four were last copied by a neighbour, and were the spine's only if its copy had gone missing too. They were the neighbours' background, but counted against the spine's.

**Fix.** For a fault of under 0.03%, only losses that need no missing copy are set against background (`inference/odds.py`).

The seed was clean with this mend and the count of echoes together; they were not tried apart. Other changes have since moved its draws, so that seed now passes without either. The test gives the check those counts directly, and fails without the mend.

**Cost.** The quietest faults need more losses, by about the share of copies that go missing. Asked of every fault, it left all but one fault of `neighbours-1` without an alert. Why so small a change can do that was not traced.
