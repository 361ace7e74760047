# N959: A spine is warned of for what its unlisted twin loses

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unlisted_switch.py::test_an_unlisted_switchs_neighbours_are_not_named_for_what_it_loses`
- **Found by:** the tests, once several changes were merged

**Cause.** A hop that no copy shows is filled in if only one listed switch fits, unless a long run shows otherwise. Runs of two went by the unlisted spine, and their losses seemed eaten by the listed one.

**Fix.** A routed loss is no proof that a switch ate it if a later probe of its run got through, and that switch's working mirror copied none of those.
