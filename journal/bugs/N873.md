# N873: A switch that drops all of its east-west traffic, and nothing else, is not alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_directions.py::test_a_switch_that_eats_all_of_its_east_west_traffic_is_not_taken_for_links_that_flap`
- **Found by:** cutting down a seed of [N325](N325.md)

**How it showed.** In `beside-loud:8100005`, `8100028` and four more seeds, and then with that fault alone. The trial waited for `link` to the end.

**Cause.** Missing copies put a few of its losses on the way down, where links that flap would lose too. [N223](N223.md) compares the two by their rows, and a loud fault's own losses are thinned to a few rows.

**Fix.** Where over half is lost, the runs themselves are compared (`proof._may_be_flapping`). It was paged within 2 s in three runs of three, and in `8100028`. The test fails without the fix.

**Cost.** None was measured. The tests of links that flap still pass.
