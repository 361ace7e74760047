# CELL2: With several cells, a sound ToR was paged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_shown_details.py::test_replies_that_a_dead_spine_took_are_not_put_on_their_tor_once_it_is_mended`

**How it showed.** `tor-0-2` was paged at 33.6 s for 3.5% loss, while hosts were overloaded or silent. The wire bore out none of the alert's three probes.
With one cell the same seed had no false alert.

**Cause.** It had nothing to do with cells. `spine-1-2` ate everything on its way up until 30.8 s. Some replies that it took lacked their leaf's copy, since mirrors were policed, and so were last seen at the ToR.
The ToR's hosts were stalled, so few replies were counted, and 14 such losses made 3.5%. The check refused them for as long as the spine's fault was known. At 33.5 s that fault lapsed, and the same losses passed.

**Fix.** The localizer remembers each switch's last heavy fault, and when it was last known. A loss from that time, which that fault may have had, proves nothing of another switch (now `may_be_of_heavy_fault`).

With this fix alone applied to ad6139a5, `production/cells-1:7800018` has the same draws, and no false page in the 38 s that were run.
