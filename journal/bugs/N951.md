# N951: A dead ToR is called out of service where mirrors copy no large probes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_probes_that_are_too_large_to_copy_do_not_make_a_dead_switch_seem_off`
- **Found by:** a sweep of new seeds

**How it showed.** In `real-gear:7800003` a ToR died. It read `out_of_service` for 4 s, and was paged only after 8 s.

**Cause.** Two thirds of its marked runs were too large for the mirrors. All of them counted as due to die on its links, and only the small ones were seen to. So too few died, and the links read as shut.

**Fix.** A mirror that misses far more large copies than small ones is allowed for as a policed one is: the odds must hold whether it hides most of the runs or half.
