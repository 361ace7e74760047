# N622: A leaf that drops only what goes down is called `down` for good

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_claims.py::test_a_leaf_that_was_called_down_stays_so_only_if_it_is`
- **Found by:** running the seeds of [N4](N4.md) again

**How it showed.** In `production:4300005`, and in one of six runs of that fault alone. Replies went on passing the leaf.

**Cause.** The page can come before any news of the replies. After that, whatever passed a switch that was `down` was put down to its flapping.

**Fix.** If routed probes keep passing it for 1.5 s amid its losses, and no loopback does, it does not flap, and its kind is judged anew. The alert is put right after 3.6 s.
The test's first case fails without the fix.

**Cost.** None known. Where no loopback has ever reached the switch, it stays `down`.
