# OUT11: After a restart, a sound ToR is paged for what its policer of IP-in-IP drops

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_overrun_policer.py`

**How it showed.** In the audit's run `crowded`, seed 470001, at `47bb90b4`. Every ToR of pod 3 lets 6,000 IP-in-IP packets a second through. Every node was killed at second 124, for 3 s.
At second 147.7 tor-3-49, which had no fault, got a critical page for 51% loss. Its probes were loopbacks, and it said that policers were ruled out. Another ToR of that pod lost 0.1% until second 145.

**What is known.** The lab's record has 3,178 drops by that ToR's policer in seconds 132 to 136, and 107,611 in seconds 144 to 148. So hopsight overran the policer, and took the drops for a fault.
It was seen once.

**Cause.** Two of the page's three probes had one route, so they were a route's marked boost. Those are sent in pairs, wherever no limit is known, and each loss calls for more.
The ToR's mirror is policed too, at 20,000 a second. Each burst emptied first the one policer and then the other. The probes that passed were all copied, so the mirror read sound, and the drops beyond its limit seemed eaten.
The check asked only whether the switch of the last copy might police: here, the leaf. And a token that comes between the two probes of a pair spares the second, which was taken as something no policer does.
The run's record is gone, so this is inferred. But a hand-built overrun gives the same proof (eaten, at random, 47%), and on real processes a few percent of overrun pairs had that shape.

**Fix.** Loopbacks alone do not prove that a switch eats them while it also drops, as a policer would, others that it has copied. Where most runs are lost whole, a pair's stray survivor says nothing against a policer.
Losses from amid long runs, or of routed probes, still page at once. One of the test's three cases failed without the fix.

**Tried.** In the simulator, 32,000 forced loopbacks a second beat every rival by odds of up to 17, where 8 are needed, but other rules held the page back; its tokens never come in mid-pair.
Forty seconds on real processes, with 400 such ToRs, gave no page either.

**Not done: keeping limits across a restart.** A limit is forgotten after 60 s anyway, and every policer is met for a first time. So the check must hold with no limit known.
**Nor: slowing down before every page for loopbacks alone,** to see whether the loss follows. That would cost about a second, and a minute of thin probing, at each such true fault.
