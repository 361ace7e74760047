# NOT1: A prober that wakes is called cut off, by what it knew before its pause

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_a_prober_is_not_called_cut_off_by_what_it_knew_before_a_pause`

**How it showed.** In the sweep `racked-probers:62000001`, a prober had a `prober_loss` notice 31 s after its ToR was mended.

**Cause.** It was paused while cut off. Its first report on waking still said that no reply reached it.

**Fix.** That notice needs a report of a time in which the prober ran and sent probes.
