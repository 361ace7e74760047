# N955: A sound spine is paged for what the top switch above it eats

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py::test_what_one_neighbour_eats_is_not_put_on_a_switch_by_the_few_egress_copies_that_it_misses`
- **Found by:** a sweep of new seeds

**How it showed.** In `failures:7800003` a top switch ate 0.58%, and had been proved on only one of its links. A spine below it was paged.

**Cause.** Losses on one link prove nothing against a whole switch. But about one in ten of them lacked the spine's egress copy by chance, and those seemed surely its own.

**Fix.** They count only if they are a fair share of the fault's losses. Links and probers already had that guard.
