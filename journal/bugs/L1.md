# L1: Every border is paged for a prober's own loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_lone_prober.py::test_the_other_probers_own_loss_names_no_border`, `tests/lab/sim/test_lone_prober.py::test_a_borders_own_loss_still_names_it`

**How it showed.** One prober was down, the other lost 0.2%, and some of the borders' copies were missing. A small fabric gave 4
false pages in 3 s. At 1,200 switches it showed only once [L6](L6.md) let the borders be tried.

**Cause.** `proof._is_located` counted losses that lacked their last copy as the border's.

**Fix.** A border is not named for such losses of a lone prober. (Commit fb46963.)

**Attempts that failed.** The fix for [I2](I2.md) alone still gave the 4 pages, so both are kept.
