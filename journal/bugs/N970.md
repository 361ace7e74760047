# N970: Where no switch ends IP-in-IP, most get no `decap_limited` notice

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_each_switch_there_gets_its_notice_too`

**How it showed.** N27's test was an expected failure for its missing page, and that hid this second failure in the same run. With the page mended,
the test was split: one half demands the page, and this one all that the old test did.

**Cause.** A notice needs loopbacks that reach the switch and die there. They die at the top switches, so nothing shows what those below would do.
With no fault the two top switches get the notice and the others none, as at `5743450`. So this test has never passed.

**What was mended.** Beside N27's fault the top ones got none either. Their links to one of the probers got too few loopbacks to read as shut. Their links downwards now do as well.

**What the rest needs.** A loopback that is addressed straight to a lower switch, with no layer for those above it.
