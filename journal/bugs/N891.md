# N891: A flapping fault gets an all-clear if one of its spells falls in a restart of all localizers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_failures.py::test_a_fault_is_not_cleared_for_a_spell_that_fell_in_a_restart_of_the_only_localizer`, `tests/lab/sim/test_failures.py::test_a_localizer_that_comes_back_later_and_takes_the_lead_does_not_clear_a_fault_for_a_missed_spell`
- **Found by:** a tester of the core

**How it showed.** A ToR lost 2% for 3 s in every 22. All analyzers were killed for 2 s, over one spell. The alert resolved, the ToR read `healthy`, and it paged anew 5 s later, in three runs of three.

**Cause.** A new localizer took over the clean spell from the last view, and knew of no gap in it ([N538](N538.md)).

**Fix.** A new process that takes over with no other in charge meanwhile counts a gap of 5 s. The view now carries each spell's gaps, so the next localizer has them too.

**Cost.** An all-clear after such a restart can be up to 15 s later. The view has one more field; older views are still read. The gap's true length is not known, so if all localizers
were down for over 15 s the all-clear can come more than 60 s after the fault ended, though no later than about 30 s after they are back.
