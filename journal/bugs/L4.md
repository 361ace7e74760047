# L4: A suspect ToR gets 1,400 probes a second where 4,800 fit

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_crowding.py::test_a_mirrors_limit_is_what_got_through_as_it_was_met`, `tests/localizer/test_crowding.py::test_a_trial_uses_enough_of_a_mirrors_limit_for_that_to_grow`

**How it showed.** With CPU to spare, this was the main cause of the audit's late alerts.

**Cause.** `policers._passing` learnt a mirror's limit of 20,000 copies a second as 5,000, from reports older than the overrun.
With a second trial anywhere, `orders._give_by_need` sent too little for the learnt limit ever to grow.

**Fix.** A limit is learnt from the copies that passed as it was met. A trial may use all the room at a policer that no other
trial meets. (Commits ee2277f, f576716.)
