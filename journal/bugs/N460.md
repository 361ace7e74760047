# N460: A switch whose mirror is overrun is never named, however much it loses

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_uncopied.py::test_a_switch_is_named_by_the_losses_that_were_copied`, `tests/lab/sim/test_policed_fabrics.py::test_loud_loss_is_alerted_as_such_though_its_switchs_mirror_is_overrun`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:4100062` a border lost 11%, and in `production:4500091` one lost 1.4%. Every mirror was policed, and neither was ever alerted.

**Causes.** A fault may claim only the losses that lie next to their last copy, but a rival may claim any. The borders missed half to three quarters of their
copies, so the probers' links explained all of the border's losses, and the border only some. The uncopied ones also made the border seem to eat its copies,
and that was the only fault supposed. And a run that is copied in part looks like one that met a full queue.

**Fix.** Whether a probe is copied has nothing to do with whether it is lost, so the copied ones are a fair sample. Where a mirror misses over a quarter,
`inference/uncopied.py` sets aside the losses that the fault would have had uncopied, as far as the misses account for them, and never one that a host may
have had. They count for nobody. A switch that seems to eat its copies is also weighed by the losses that it did copy. And for up to 5 s all probes keep within the
limit of a top switch that seems to lose over 0.25%. The two faults now page after 2.1 s and 1.3 s. We saw the first test's cases and the seed fail without the fix.

**Second fix.** The repeats of a loud fault's losses could overrun the mirror by themselves. The orders now tell the probers to repeat only a few meanwhile. And congestion
is not alerted at a switch whose mirror was overrun, since a loud fault's few placed losses seem to cluster.

**Cost.** The orders have a new field, so older probers cannot read them. Congestion behind an overrun mirror waits. Other trials have fewer probes for those seconds. A large fleet's weighing looks at one switch's neighbours' shares.

**Attempt that failed.** Setting losses aside for congestion too got a leaf that lost 21% east-west a `congestion` warning in `beside-loud:4100079`.
