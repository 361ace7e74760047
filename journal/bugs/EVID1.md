# EVID1: An update for a lossy leaf can list probes that another switch dropped

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_on_some_seeds.py::test_a_fault_that_spreads_to_the_whole_tor_pages_though_that_was_listed_as_a_cause`

**How it showed.** A leaf loses 0.1% on its way down, and a ToR below it begins to drop 0.4% with its copies. In one of six seeds the leaf's alert was updated to 0.27%, and none of its three probes was the leaf's.
The test said nothing false at c837807c, though [TRU21](TRU21.md) records the same at `9ffa64ad`.
A leaf's alert in [OUT24](OUT24.md)'s test once listed two such probes of three, and so did a ToR's in `cells:81000004`.

**Cause.** The ToR's later proofs named only its other uplink, since the leaf's fault explained part of what it lost on this one. The leaf's next proof then took all of that link's losses.
Its table left a link out only if the far end lost twice the proof's rate, which those very losses had raised. In `cells:81000004` a neighbour's fault that was not yet proved had dropped them. The listed boundaries were true there.

**Fix.** A whole switch's table leaves out a link on which the same probes fare 2.5 times worse than on the rest, whether or not that neighbour's fault is proved (`tests/localizer/test_rate.py`). Probes that vanished beside a neighbour with any proved fault are listed last
(`tests/localizer/test_listing.py::test_probes_bound_for_a_faulty_neighbour_are_listed_last`).
