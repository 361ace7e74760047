# N991: A link that loses both ways is told as its whole switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_several_links.py::test_a_link_that_loses_both_ways_is_told_as_that_link`

**How it showed.** A leaf lost 0.4% on its port to one ToR, in and out. Its alert named the leaf, then the link, then the leaf again. No campaign draws such a fault.

**Cause.** A fit is of one port at one stage, so the whole switch fitted best. The search for bad links then took the losses of the other way for losses on all the other ports.

**Fix.** Where nearly all the losses use one port, either way, those of the other way are left out of that search (`several_links.py`). Such a link is given no direction.
In four runs, on a downlink, an uplink, a spine's link and a cable, each alert named the link within 1.5 s and kept it. One first page still named the whole switch.
