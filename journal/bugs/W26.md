# W26: Three of the checker's excuses reached further than their causes

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_an_early_egress_copy_excuses_only_its_own_tors_last_hop_and_only_meanwhile`

**How it showed.** By reading. One `early_egress_copy`, `host_firewall` or `mirror_mtu`, anywhere and at any time, switched a rule off for the whole fabric.

**Fix.** An early egress copy excuses only probes to its own rack, while it lasts, and none that the ToR loses on the way in. Firewalls
lower the losses that an upward fault must cause only by their own racks, if they overlap it. A small MTU excuses only its own tiers'
share of the extra copies. The tests after the one above hold the other two.

**Reviewed.** Each of the three new rules excuses only what the old one did, and less.
