# W9: Loss is called a black hole, and then loss again

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_kinds.py::test_heavy_bit_errors_are_never_called_a_black_hole`, `tests/localizer/alerts/test_what_is_said.py::test_outages_whose_rate_is_understated_are_no_black_hole`

**How it showed.** `real-gear:400003` had 11 such updates in 8 s, and ended wrong. Heavy bit errors did the same.

**Cause.** `flows.is_black_hole` set its bar by the fault's mean rate. That is far too low for large probes under bit errors, and
just after a fault begins.

**Fix.** Loss that takes one probe of a flow and spares the next is no black hole. A loud fault is one only if most of its lost
flows die again. The same confusion at 0.1% is X7. (Commits 0da7ef1, db608a3.)
