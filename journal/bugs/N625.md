# N625: A true alert for a link is widened to its whole spine

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_rise_to_critical.py::test_a_link_is_not_taken_back_by_proofs_that_only_lean_towards_its_chip`
- **Found by:** cutting down a seed of [N4](N4.md)

**How it showed.** A spine lost 0.12% on one link, behind policed mirrors. In one run of six the alert named the link, and 8 s later did not.

**Cause.** Two proofs leaned towards the link's chip by odds of 4 to 8. That was enough to drop the link, and too little to name the chip.

**Fix.** A link gives way to its chip only on the odds that it takes to name a chip. The test's first case fails without the fix.

**Cost.** A chip's fault that first shows on one link is widened a little later.
