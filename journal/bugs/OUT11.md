# OUT11: After a restart, a sound ToR is paged for what its policer of IP-in-IP drops

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it showed.** In the audit's run `crowded`, seed 470001, at `47bb90b4`. Every ToR of pod 3 lets 6,000 IP-in-IP packets a second through. Every node was killed at second 124, for 3 s.
At second 147.7 tor-3-49, which had no fault, got a critical page for 51% loss. Its probes were loopbacks, and it said that policers were ruled out. Another ToR of that pod lost 0.1% until second 145.

**What is known.** The lab's record has 3,178 drops by that ToR's policer in seconds 132 to 136, and 107,611 in seconds 144 to 148. So hopsight overran the policer, and took the drops for a fault.
Why it sent so many was not traced, nor whether the restart matters. It was seen once, and no fix was tried.
