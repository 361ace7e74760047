# TUN6: A ToR whose IPv6 tunnel has stopped can be paged for losing IPv6, and its alert can outlast a repair

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet; the simulator did not show it in 8 seeds with three such ToRs each
- **Found by:** an independent test of the answers, on real processes

**How it showed.** On dual stack, a ToR stopped unwrapping IPv6 (`decap_limit` with `family: 6` and `per_second: 0`), and all routed traffic passed. A sound ToR was then paged as a critical black hole of 90% of IPv6. One that lost 0.6% was paged as losing 97%. After a real loss at such a ToR was mended, its alert was still open 80 s later. About 40 other stops of a tunnel paged nobody. `ce5227de` does the same. Every run shared three cores with another cluster.

**Cause.** Not traced. The pages get past `may_end_one_family`. The alert that stayed open fits every class, but is followed in IPv6, where the tunnel's losses go on.

**Fix.** None yet.
