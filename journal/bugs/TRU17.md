# TRU17: Outages and heavy loss are called a black hole, and a whole switch is put on one link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** the last three of `tests/localizer/test_black_holes.py`; `tests/lab/sim/test_on_some_seeds.py::test_a_leafs_outages_are_no_black_hole_above_tors_without_ip_in_ip`

**How it showed.** Each alert named the right switch.

| run | what was said |
| --- | --- |
| seven faults above ToRs without IP-in-IP, at cfa9218c | a leaf's outages of 5 ms, which took 10% on the way up, were updated to `blackhole`. Another leaf's black hole was put on one link |
| `production:9600039`, all mirrors policed | a ToR's loss of 88% was called `blackhole` |
| `production:9600046`, likewise | a leaf's flapping 0.8% was called `blackhole`, and a spine's loss was put on one link |

**Cause.** Dead repeats were not set against what chance would kill. In `production:61000025` outages took 1% of the hundreds of repeats that a dead leaf had caused, and those that passed and died further on were not counted.
In `loud:61000008` 28 of 244 repeats died in outages of 9%, which looked random for a moment. Loss of 85 to 88%, met twice, kills nearly every repeat (`production:9600039`, `probing-rules:62000007`).

**Fix.** No fault becomes a black hole until more repeats have died there than twice its rate would take, of all that got to it (`flows._is_beyond_chance`). Nor is one that splits runs of a single flow. None of those four seeds then had a wrong kind.

**Cost.** A black hole for nearly all flows needs about 200 repeats, and is `loss` until then.

**Run again at `9ffa64ad`,** in the simulator. In [OUT24](OUT24.md)'s drill of seven faults the leaf's outages stayed `loss`, which the last test pins. `production:9600046` had no wrong kind or part, though its draws have moved since.
A whole switch that is put on one link has other causes, and stays open as OUT24 and [DET1](DET1.md).
