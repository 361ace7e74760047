# BRS2: With probers in racks, a live rack's only leaf is safe to drain

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_wirings.py::test_a_leaf_that_no_probe_reaches_may_still_be_a_racks_way_out`

**How it showed.** An independent attempt to break the fixes of SAFE1 to SAFE8 found it, on real processes. The leaf's link to the prober's ToR was shut, so it read `out_of_service`.

**Cause.** A switch that is cut off from the probers was taken to be out as a whole.

**Fix.** Only its links from live switches on the probers' side are out. The switch itself is unknown while any other link may be up.

**Cost.** A rack whose only ways lead over such a switch is protected, even if that switch is really off.

**Left.** Such a leaf still gets the notice `out_of_service`, though it forwards between its racks. The text now says that it is off or cut off. Only loopbacks by way of its ToRs could tell which, and none is sent.

**Closed by a weaker statement.** The kind and the reason are now `unreachable`, which is true of each cause. With no host below a switch, that kind also takes the place of `decap_limited` and `link_shut`.
`tests/lab/sim/test_true_notices.py::test_a_leaf_whose_only_uplink_is_shut_is_not_called_out_of_service` passes.
