# SAFE15: A link with no host below it that is dead one way makes a drain `safe`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_fabrics.py::test_an_underlays_link_that_is_dead_one_way_gets_its_notice_and_is_no_path`

**How it showed.** An independent test of the clients and connectors killed one direction of a leaf's uplink in an underlay. For 20 s the drain of its other uplink was `safe`, no notice ever came, and both ends read healthy.

**Cause.** The link's age was that of the last loopback in either direction. Its notice needed both directions to stop.

**Fix.** Its age is that of its older direction, one dead direction gets the `unreachable` notice, and both ends are then `partial`.

**Cost.** None was measured: see [the decision](../unknown-parts.md). No probe changes.
