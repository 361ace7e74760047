# SRCH2: With a large fleet's rules, a ToR that ends no IP-in-IP is paged as a black hole

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_searched_seeds.py::test_in_a_large_fleet_a_tor_that_ends_no_ip_in_ip_is_no_black_hole`

**How it showed.** The sweep `production/large-fleet:62000000` paged a sound ToR at 1.3 s, just after it stopped ending IP-in-IP. Its hosts police their resets, and it sends ERSPAN I. With a small fleet's rules that seed is clean.

**Cause.** A host's policer dropped 23 probes of a run, and the one reply was taken for lost in its ToR. The analyzer counted the 23 as lost with it, as if only their copies were missing.
So one loss read as 24 swallowed replies, the ToR as nearly dead ([CORE3](CORE3.md)), and its dying loopbacks as a fault's. The large fleet's rules only changed the draws.

**Fix.** Where few of a run were seen to be answered, those that got to the host are not counted with a lost reply. That also mended two runs of [the search](../false-pages.md), in which hosts dropped nearly everything.
