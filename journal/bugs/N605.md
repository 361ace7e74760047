# N605: A ToR's loss on the way down is said to be on the way up, for replies that a spine ate

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_lone_replies_below_a_policed_mirror_show_no_direction`
- **Found by:** running `production:6400015` again after [N602](N602.md)'s fix

**How it showed.** `tor-2-0` lost 0.14% on its way down while `spine-2-1` ate 79% of its replies, and every mirror was policed. The ToR's page said "up".

**Cause.** Loopbacks that turn at the ToR proved the fault, and show no direction. The spine's replies were last seen at the ToR whenever the leaf's copy was policed.
They cannot prove a fault, but they did give it its direction.

**Fix.** Below a policed mirror, a reply whose next hop no copy showed gives no direction. The page says "any", in the seed too. The test fails without the fix.

**Cost.** There, a black hole for replies is said to be in "any" direction.
