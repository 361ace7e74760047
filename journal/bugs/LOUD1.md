# LOUD1: With two classes of traffic, a ToR from which nothing leaves is often not paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_heavy_loss.py::test_tors_from_which_nothing_leaves_are_paged_though_two_classes_make_the_census_come_seldom`, `tests/lab/sim/test_stopped_tors.py::test_a_tor_from_which_nothing_leaves_is_paged_though_a_follow_up_overtook_the_census`
- **Found by:** a sweep of simulated campaigns

**How it showed.** ToRs that dropped everything got no page in `loud:61000011`, `loud:63300010` and `real-gear:61000003`.

**Cause.** Such a ToR is told from sound gear because probes had been reaching it without a break, and its replies stopped within 1.2 s of its loopbacks. A gap of 1.2 s counted as a break.
But the census shares its rate among the classes. With two it comes by a rack only every 1.5 s, if both happen to be in step.

**Fix.** The longest gap follows from the census's rate. The last reply may be that much older than the loopbacks' end, provided that no probe got there unanswered in between.

**Cost.** With two classes, a rack that falls silent up to 2.2 s before its ToR stops ending IP-in-IP can now get the page that lists both causes, if the census did not come by in between. It was 1.2 s.

**A second cause.** `loud:61000011` has one class. The census is dated by the start of its round, and a follow-up probe can be told of before the round that it was sent in. So a gap could seem half a second longer than the census leaves. That half second is now allowed for.
