# FAB12: A port that corrupts everything is first paged as its switch

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_retests.py::test_a_fault_that_can_no_longer_be_met_keeps_its_alert[the link is shut]`, `tests/lab/sim/test_swept_seeds.py::test_the_first_page_for_a_port_that_corrupts_everything_names_its_link`
- **Found by:** an independent test of alerts on real processes

**How it showed.** A leaf corrupted all that left for one ToR. The page named the whole leaf. The link was shut unrepaired, and 30 s later the alert was resolved.

**Cause of the all-clear.** The leaf's other link counted as clean.

**Fix and cost.** As for [FAB5](FAB5.md).

**What was left.** The page may still name the leaf, and not the link. Why was not traced. In the simulator 4 first pages of 8 do so, and an update names the link 1 to 3 s later (`tests/lab/sim/test_swept_seeds.py`).

**Later.** With two ToRs below the leaf, every loopback of its trial met the bad port, and the link was named only if marked watches happened to cross the other: in 0 of 5 runs once those had become fewer.
While a whole switch is paged for heavy corruption, probes now also go to the hosts below one of its links at a time. The link was then named within 5 s of the onset in 6 of 6 runs. Loopbacks aimed at one link did nothing, and a quarter as many probes named it in 3 of 6.

**Refiled.** The first page names the faulty switch, claims no link, and gives the rate of the probes that it rests on. That is vague, and not false.

**Fixed.** More probes were logged as damaged than were counted at the port, so the link's rate and its whole side's both reached 1, and the side won by its lower cost. Once the other links are shown to be spared, heavy damage is now weighed on the link itself.
The first page names the link on the test's 8 seeds, and on 6 unused ones from 88100001, there within 1 s. Waiting a second longer before the page did nothing. The count itself was not mended.
