# EXP2: By experiments, sound parts are paged

- **State:** gone; that decider was deleted. 2a57ba4d holds it and its tests
- **Kind:** wrong answer
- **Found by:** a sweep of held seeds, and the fixed scenarios

**How it showed.**

| where | the false page |
| --- | --- |
| `production:8200014`, at 63601c87 | a link between a leaf and a ToR, as total loss, 1.2 s after it was shut |
| `beside-loud:8200008`, at 63601c87 | a ToR, for 6.7% of its replies, whose rack had just been stalled under a dead leaf |
| `test_a_tor_is_not_named_for_one_leafs_link_to_it_and_the_whole_of_its_other_leaf` in `tests/lab/sim/test_claims.py`, at 3ce73c72 | a ToR, while one leaf's link to it and all of its other leaf each lose 0.1% |

The last needs `pytest --experiments`, which `make test` does not use.

**Cause.** Not traced. The first two were replayed only to see which gap paged. In the second, the guard for a dead uplink begins at 8.3%.

**What is left to try.** A control that tells a shut link from a dead one, and one for replies beside a dead uplink; or a page that names both causes. See [experiments.md](../experiments.md#where-it-stands).
