# N624: Of two spines that die together, one is alerted late

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_sound_switches.py::test_and_both_of_them_are_paged`
- **Found by:** a control for [L19](L19.md), in the simulator
- **Known issue:** If two spines of one plane die in the same moment, one or both may be paged only after 5 to 8 s, and now and then later than 10 s.

**How it showed.** With two borders, and two or three spines to a plane. In seven runs the later page came after 0.7 to 7.5 s, and once not within 10 s. It is so with and without L19's last fix.

**Cause.** The routed probes that they eat are last seen at the borders, and name no spine. Loopbacks soon go round both, so few losses do. A fault in each of the two borders then fits as well as one in each spine.

**Attempt that failed.** To call their links dead once as many routed probes die as two dead switches would take. The runs were no different: the wait is for `rival`.

**Since then.** The test's four seeds came to pass, among other changes to the localizer. Which one did that was not traced, and the cause above has not been mended.
