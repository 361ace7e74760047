# DECI4: A link between buildings was not tested beside a fault or a limit at one end, and the other end read healthy

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_owed_tests.py`, `tests/lab/sim/test_fabrics.py::test_a_link_between_buildings_is_paged_beside_another_fault_of_its_near_end`
- **Found by:** an independent test of the core, on real processes

**How it showed.** A spine had a warning for 0.02%. Its peer then dropped 5% on their link, was not paged, and read `healthy`. The same happened when the first spine only limited IP-in-IP.

**Cause.** Three rules each gave the link up. The prober sent nothing over it if an end was spared, as any faulty switch is. The localizer ordered no marked crossings if an end had any fault. And an untested link took `healthy` back only if both ends had it.

**Fix.** The orders name the spared ends that have no policer, and the prober goes on crossing their links. Marked crossings follow any loss, unless the link's own fault is known. A link that does not pass leaves each end `partial`, unless it is shut, leads to a dead switch, or has its own alert.

**Cost.** The far end reads `partial` while the near one loses enough to spoil the test, is in maintenance and untested, or lacks IP-in-IP. Beside a limit under 12,000 a second the link is still not tested, as the documents say.
