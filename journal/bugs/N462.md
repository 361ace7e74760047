# N462: East-west corruption is said to be on the way down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_uncopied.py::test_a_probe_that_may_have_been_damaged_on_either_of_two_ways_shows_neither`
- **Found by:** a sweep of the fix for [N461](N461.md)

**How it showed.** In the first 13 s of `production:4500127`, under policed mirrors, an update said `down` for a spine that damaged only east-west probes.

**Cause.** A crossing passes its switch three times. With the copies between them missing, a damaged probe was put on the first, and two such show a direction.

**Fix.** A damaged probe that may have been damaged on two ways through the switch shows neither.
