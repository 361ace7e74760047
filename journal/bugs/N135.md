# N135: A ToR that eats some of its hosts' replies reads healthy for a moment after their stall

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[eaten-replies]`
- **Known issue:** A ToR that drops some flows from its hosts before it copies them can read healthy for a moment, soon after those hosts were stalled.

**How it showed.** In `production:2600003` the hosts of `tor-3-1` are stalled from 12.2 to 24.2 s. From 18.2 to 30.2 s the ToR drops 5% of the flows from them as
they come in, with their copies. No alert is due for that, but the ToR must not read healthy. It does in one reading, at 29 s.

The test has that stall and that fault alone, earlier and on a smaller fabric, and shows the same.

It was not traced, so the stall may have no part in it. No fix was tried.
