# WRONG2: A bundle's bad member was paged as the leaf's sound link to a ToR

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_short_bundle.py`, its last test
- **Found by:** running the fault of [BUN1](BUN1.md) alone, on 23 unused seeds

**How it showed.** One member of a bundle into a leaf ate 0.64% of the packets. On one seed the leaf was paged for its link to a ToR, and the right link was paged 5 s later.

**Cause.** All 14 losses came in by that bundle, and all were bound for one ToR. A fault of one port was excused from the doubt that its losses all lie on one other link, since the probes for other ports clear that link.
They do not clear a bundle: they may all have taken its sound members.

**Fix.** The doubt now holds there, if the switch has other links on the bundle's side.

**Cost.** That seed is now not paged within 12 s, so 2 of 16 are late where 1 was. That is [ALR11](ALR11.md). A true fault of that port was paged in 0.6 s.
