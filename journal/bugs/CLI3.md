# CLI3: With a prober in a rack, an alert names the wrong servers and pages their teams

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_wirings.py::test_the_servers_behind_a_part_are_the_same_with_a_prober_in_a_rack`, `tests/repair/test_wirings.py::test_servers_on_every_border_leave_every_rack_behind_the_borders`, `tests/repair/test_wirings.py::test_a_prober_in_an_empty_rack_puts_no_other_pod_behind_its_leaves`

**How it showed.** An independent record of clients' requests found it, on real processes. For loss at the prober's own leaf, `impact` listed the 12 servers of the other racks and none of its own four. The alert said 16, and those four could not be given a label.

**Cause.** "Behind" went by levels, which count from the probers. The api nodes also left out servers above the racks.

**Fix.** The api nodes and the localizers both go by `topology/tiers.py`, which finds the top from the wiring. Servers above the racks take labels.

The wiring cannot tell a prober's empty rack from a way out of the fabric ([REA1](REA1.md)), nor borders that all have servers from racks. There the switches' `tier` and `pod` decide.
Where they do not, both readings are kept, and only what holds by both is said. If they differ for a part, its alert counts no servers, its page has only the labels of those that are surely behind it, and `impact` says how many more may be. `check` asks for the labels.
To refuse such a file would have kept nodes from starting on one that they run today.

**Cost.** At 12,000 switches the first alert of each localizer after a change of topology takes 0.2 s longer, and so does an api node's first page if there are labels.
