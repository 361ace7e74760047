# SHA1: Shadows give a sound leaf a warning for what its ToRs lose

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_sightings.py::test_a_sighting_helps_a_few_marked_losses_only_if_it_leans_towards_a_page`
- **Found by:** `never-pages:64400001`, with every mirror policed at 20,000 copies a second. It was never released

**How it showed.** Three ToRs of one pod each lost 0.02% on their way up. One of their leaves got a warning, and none of its three listed probes was its own.

**Cause.** Each ToR lost too few [shadows](../shadows.md) to be worth a cause of its own, so one cause at the leaf explained them best. That sighting lowered the bar for the marked losses.
It also stood in for the control that a switch's losses lie on several of its links.

**Fix.** A sighting helps a proof only if its own odds lean towards a page, and it no longer stands in for that control. The run then had nothing false, and twelve runs of `neighbours` under policed mirrors named no sound switch.

**Cost.** Shadows do nothing for warnings.
