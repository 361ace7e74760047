# N990: Beside a dead spine, a dead link's alert gives a quarter of its rate

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_side_by_side.py::test_but_it_is_if_only_that_link_is_dead`

**How it showed.** `spine-0-0` is dead, and `leaf-0-1` drops all that it sends to `tor-0-1`. The alert names that link, but at 5.8 s it is updated to a black hole of 24%.

**Cause.** Not traced. It is a regression: the test passed at `a4898697`, and fails at `62fe8a07`.
