# N246: A chip's alert goes to and fro between the chip and the whole switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_chip_is_not_taken_back_by_proofs_that_only_lean_towards_it`
- **Found by:** a tester of node failures, on real processes

**How it showed.** A spine's chip lost 1% above stalled hosts. Its alert was updated 2 to 11 times in 80 s, and lacked the chip for up to 4 s at a time.

**Cause,** from the simulator, where the stall keeps the trial's counts short. A chip is named at odds of 8, and an alert changes its part at odds of 4. Two proofs in a row
*for* the chip, at odds between those, so took it out of the alert. The real runs were not repeated.

**Fix.** A proof for the same chip leaves it in the alert. The test failed without the fix. **Cost.** None.
