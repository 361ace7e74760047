# N135: A ToR that eats some of its hosts' replies reads healthy for a moment after their stall

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[eaten-replies]`

**How it showed.** In `production:2600003` the hosts of `tor-3-1` are stalled from 12.2 to 24.2 s. From 18.2 to 30.2 s the ToR drops 5% of the flows from them as
they come in, with their copies. No alert is due for that, but the ToR must not read healthy. It did in one reading, at 29 s.

**Cause and fix.** Those of [N240](N240.md). The test failed without the fix.
