# W6: An alert names a false class, packet size or direction

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_what_is_said.py::test_one_class_or_size_is_not_named_because_a_few_other_probes_happened_to_get_through`, `tests/localizer/test_what_is_said.py::test_large_packets_are_named_once_many_small_ones_have_got_through`
- **Known issue:** An alert can still say that only one class of traffic, only large packets or only one direction is hit, when that is not so.

**How it showed.** In 15 of 351 alerts of one sweep: 6 classes, 7 sizes and 2 directions. Examples are `production:400005`,
`production:400000` and `real-gear:400003`. No check of the simulator looked at these fields.

**Cause.** `events.of` printed whatever `fit.best_fault` had narrowed to, which takes odds of only 1.5.

**Fix.** They are named only where probes showed it. On the same 17 seeds, 7 false ones became 1. The part for directions has no
test of its own; its seed came right. Still wrong then were `real-gear:400004` and `loud:400000`, where the count seems to begin
before the fault. `loud:400002` and `production:400006` were not replayed. (Commit f8e533e.)

**Cost.** A true class or size is named less often.
