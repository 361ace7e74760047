# N964: A sound ToR is paged for its link to a leaf that is already paged as a whole

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_claims.py::test_a_fault_is_told_once_and_truly[a leaf's fault leaves only one link of a bad ToR in view]`
- **Found by:** the tests, once the draws had changed

**Cause.** Seven seconds into the leaf's fault, one proof put it on the link to another ToR, which lost as much itself. For a moment the leaf explained nothing on its other links, and one of those was proved from its ToR's end.

**Fix.** A link is not paged while its far end's alert names that whole switch, at a quarter of the rate or more, and its fault goes on.
