# SRCH2: With a large fleet's rules, a ToR that ends no IP-in-IP is paged as a black hole

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_searched_seeds.py::test_in_a_large_fleet_a_tor_that_ends_no_ip_in_ip_is_no_black_hole`

**How it showed.** The sweep `production/large-fleet:62000000` paged a sound ToR at 1.3 s, just after it stopped ending IP-in-IP. Its hosts police their resets, and it sends ERSPAN I. With a small fleet's rules that seed is clean.

**Cause.** Of the losses that proved it, 2,812 were loopbacks and 27 routed. But `proof.check` took its uplinks for dead, and then skips every doubt about policers. Why they read dead, and not blocked, is not traced.

**Fix.** None tried.
