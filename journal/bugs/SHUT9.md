# SHUT9: A ToR's alert resolves while its faulty link, which is named from the leaf, is shut

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unmet_faults.py`, the two cases of `a shut link`, as expected failures
- **Found by:** the full tests, after the fix of BESIDE1

**How it showed.** A link's loss was named from its leaf, and the link was then shut. A second fault of the ToR came and went, and the ToR's alert resolved. `no_blind_all_clear` calls that false. The leaf's alert for the link stayed open.

**Cause.** Not traced. **These two tests passed before [BESIDE1](BESIDE1.md)'s fix,** since on their seed the ToR named the link. Without that fix the leaf names it on six seeds of eight, so the fix probably only moved the draw.
The tests also demand that only the ToR is named, which is too narrow if either end may be.

**Fix.** None. The tests' fault was at first changed to one that only the ToR can name. That hid the case, so it is back, and the changed one stands beside it.
