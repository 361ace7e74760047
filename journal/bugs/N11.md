# N11: A border with a tight IP-in-IP policer is paged for the loopbacks that it polices

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py::test_a_switchs_own_policer_is_still_a_rival_when_one_of_its_copies_is_missing`

**How it showed.** `innocent:910003` paged `border-1` for 96% loss. Its policer was known.

**Cause.** The check asked whether most of the *switches* that last copied the losses were policed. One loss lacked the border's copy,
so they were the border and a prober: one of two.

**Fix.** It is also enough that most of the *losses* were last copied by a policed switch.
