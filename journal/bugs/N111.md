# N111: A ToR that no loopback visits is paged as down while it still forwards

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_look_alikes.py::test_a_tor_that_still_forwards_is_not_paged`

**How it showed.** With no IP-in-IP in the fabric, a sound ToR was paged when its mirror stopped above hosts that answered 3% of their probes, late.
So was one that came back from being switched off before its mirror and its hosts did.

**Cause.** The second fix for [L14](L14.md) took a rack for silent with under 2% of late replies, and did not ask what had become of its probes since the mirror stopped.

**Fix.** One late reply in the last 3 s shows that the ToR forwards. And probes must have begun to end just above it within 3 s of its last copy (`Evidence._has_stayed_away`).
A ToR that dies there while the analyzers restart was never paged; it now is, after 9 s.

**Cost.** Such a ToR's death is paged after 7 s, not 4. One that is dead when it is switched on again is not paged where no loopback visits it.
