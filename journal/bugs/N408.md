# N408: A black hole is called loss because of repeats that something else took

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_repeats_that_a_hosts_policer_takes_in_part_say_nothing_of_its_tor`; `tests/localizer/test_black_holes.py::test_flows_that_a_shut_link_kills_further_on_with_copies_missing_do_not_hide_a_black_hole`
- **Found by:** a sweep of new seeds

**How it showed.** As alerts of the wrong kind ([N325](N325.md)). Which seeds showed it was not recorded; the tests build the evidence by hand.

**Cause.** No black hole takes one probe of a repeat and spares the other, so a few such repeats rule one out. Two other causes left repeats that looked so. A host's policer took one probe
after the ToR's egress copy had shown it leaving. And a shut link further on killed both, of which one lacked several copies in a row and so seemed to have died sooner.

**Fix.** Neither counts against a black hole. Each test fails without its half of the fix.
