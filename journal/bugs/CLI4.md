# CLI4: Two drains pass that leave two pods joined only by the probers' own switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_wirings.py::test_a_way_round_by_the_top_switches_is_not_relied_on_between_two_pods`

**How it showed.** An independent record of clients' requests found it, on real processes. `leaf-0-0` and `leaf-1-1` were both reserved, which left their pods no common spine.

**Cause.** Any common top switch counted as a way between two racks. The wiring cannot tell a border that carries such traffic from a switch that serves only the probers.

**Fix.** A drain that takes the last of two racks' shortest ways is `unknown`.

**Cost.** So it is where borders would carry that traffic. `force` reserves it all the same.
