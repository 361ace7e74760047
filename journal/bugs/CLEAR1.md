# CLEAR1: A bad link loses its alert when the switch that names it begins to lose a little

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_open_faults.py::test_a_loud_link_keeps_its_alert_when_the_spine_that_names_it_begins_to_lose_a_little`
- **Found by:** `larkfield-production` with new faults, in two runs of two

**How it showed.** A leaf lost 2% on its link to a spine, and the link was named from the spine. That spine then began to lose 0.1% of its own, and 5.5 s later no alert named the link.

**Cause.** Size and cells play no part: it showed in 6 of 10 small simulations, which were all those in which the spine had named the link. There were two causes.
A loud link gets few probes, so the spine's quiet loss fitted best, and its proof overwrote the link's. Or else the link was listed as a second part, and the event's own `peer` no longer named the leaf.

**Fix.** A proof replaces only a fault that was a name for the same losses ([open-faults.md](../open-faults.md)). Above the racks, the louder link stays the event's first part.

**The first fix did not work.** Its order of parts read the list from inside `list.sort`, where that is empty, and its test passed because the leaf named the link. Three runs at full size showed it.
The test now makes the spine name the link. In 60 pods with cells, 4 of 4 simulations failed before the second fix, and 2 of 2 pass. It has not been run at full size since.

**At a ToR** the whole switch still came first, so the event's own fields lost the leaf, which the checks count as a false all-clear. A louder link that was first now stays so there too, if the copies leave its far end in doubt
(`tests/lab/sim/test_open_faults.py::test_so_does_a_loud_uplink_that_its_tor_names`). Putting every louder link first failed three tests, in which the ToR had copied the probes before it lost them. The leaf is then sound, and no traffic can go round the ToR.

**What is left.** A link that comes after the whole ToR's fault is still listed second, so only `parts` and the summary name it.

The summary did not name the link either, if the ToR's own part listed two causes. It now has every part (`tests/status/test_wording.py`).
