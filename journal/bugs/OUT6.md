# OUT6: `verify` fails the sound cable of a bond

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_verdicts.py::test_one_cable_of_a_bond_is_not_failed_for_what_the_other_may_have_lost`

**How it showed.** On real processes, with 2% loss from leaf4 to a bonded server: "Failed: leaf3:srv3-1 lost 10 of 1,125 probes".

**Cause.** A probe to a bond takes either cable. That kept a bond from passing, but not from failing.

**Fix.** No leg of a bond fails, so the verdict is `unknown`, as the manual says.
