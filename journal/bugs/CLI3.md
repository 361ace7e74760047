# CLI3: With a prober in a rack, an alert names the wrong servers and pages their teams

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/api/repair/test_wirings.py::test_the_servers_behind_a_part_are_the_same_with_a_prober_in_a_rack`

**How it showed.** An independent record of clients' requests found it, on real processes. For loss at the prober's own leaf, `impact` listed the 12 servers of the other racks and none of its own four. The alert said 16, and those four could not be given a label.

**Cause.** "Behind" went by levels, which count from the probers. The api nodes also left out servers above the racks.

**Fix.** The api nodes and the localizers both go by `topology/tiers.py`, which finds the top from the wiring. Servers above the racks take labels.

**Left,** by reading. The wiring cannot tell a prober's empty rack from a way out of the fabric, so all servers count as behind its pod's leaves ([REA1](REA1.md)). Nor can it tell borders that all have servers from racks, so only their own count.

**Cost.** At 12,000 switches the first alert of each localizer after a change of topology takes 0.2 s longer, and so does an api node's first page if there are labels.
