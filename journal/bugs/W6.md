# W6: An alert names a false class, packet size or direction

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_one_class_or_size_is_not_named_because_a_few_other_probes_happened_to_get_through`, `tests/localizer/alerts/test_what_is_said.py::test_a_class_or_size_is_not_named_because_the_others_got_through_before_the_fault_began`, `tests/localizer/alerts/test_what_is_said.py::test_loopbacks_that_turn_back_at_a_switch_show_no_direction`, `tests/localizer/alerts/test_what_is_said.py::test_across_is_not_said_of_a_switch_that_also_loses_on_the_way_up`

**How it showed.** In 15 of 351 alerts of one sweep: 6 classes, 7 sizes and 2 directions. After a first fix (f8e533e) there were still
`real-gear:400004` and `loud:400000`, and a false `across` in `production:700017`.

**Cause.** `events.of` printed whatever `fit.best_fault` had narrowed to, which takes odds of only 1.5. The first fix asked that enough other
probes had crossed the switch. But it counted those from before the fault began, took a routed run for 24 chances though a black hole has one,
and never looked whether the others had been lost too.

**Fix.** `inference/extent.py` names a class, a size or `across` only on log odds of 5.5 that the other traffic loses next to nothing. It counts
the probes and the losses of both, between the fault's first loss and its last; `evidence/history.py` keeps the counts for that.
A link gets no direction from east-west probes alone (`loud:2600203`). While a lead is in one class, the trial's spare probes are of another.

**Cost.** A true class or size is named less often.
