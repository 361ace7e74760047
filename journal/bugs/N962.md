# N962: A black hole that turns into random loss keeps its kind, and bit errors change theirs

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_kinds.py::test_a_black_hole_that_turns_into_random_loss_does_not_go_to_and_fro`, `tests/lab/sim/test_kinds.py::test_bit_errors_that_take_every_large_packet_keep_one_kind`
- **Found by:** the tests, once several changes were merged

**The first.** 320 flows had died, and they outvoted 204 later ones that all survived. Now 80 survivors in a row, over 3 s, take the kind back.
Without the 3 s, the repeats that follow a loud fault's end took it back too.

**The second.** Loss of nearly everything is both kinds, and keeps whichever it has. That went by the mean over all sizes, and now also goes by the rate that the alert gives.
