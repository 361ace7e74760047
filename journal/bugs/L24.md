# L24: A 0.1% black hole goes to and fro between `loss` and `blackhole`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_many_repeats_that_survive_do_not_take_a_black_hole_back`

See [X7](X7.md). Its own seed, `production:104`, was not run again.
