# SIX2: On dual stack, a leaf's loss on the way up paged again though it had not grown

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Found by:** 2 of the first 7 seeds of the campaign `dual-stack`, at `a7ac82e7`
- **Known issue:** On dual stack, a fault can page a second time, as wider than it is.

In `dual-stack:83800007` a leaf corrupts 0.1% of both families on the way up. It is paged as that, and at 7.1 s again, for any direction.
In `dual-stack:83800004` a leaf drops 6.9% of IPv4 on the way up, and pages again for its scope at 22.5 s. The cause was not looked for.
