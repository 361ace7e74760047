# ALR7: With a dead member in each of a ToR's bundles, the second is missed or put on the ToR

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_sound_gear.py::test_no_loss_is_claimed_for_a_tor_where_a_dead_member_in_each_of_its_bundles_would_take_the_same_flows`; expected to fail: `tests/lab/sim/test_bundles.py::test_a_dead_member_in_each_of_a_tors_bundles_is_put_on_its_bundle`

**How it showed.** In the simulator, one member of each of a ToR's two bundles stopped receiving. The first was paged. The second was paged rightly in one run of three, and not at all in another.
In the third the sound ToR was paged, with its bundles as the other cause.

**Cause.** `evidence/members.py` puts all the runs that vanish at a switch on one bundle, or on none.

**Left to try.** Share them out by what each bundle lacks. No single probe could then be listed as surely one bundle's.

On four more seeds the second bundle was never paged.

**Closed as a wrong answer, by a weaker statement.** The page said that the ToR drops the flows, and then listed its bundles. It now says that packets are lost at the ToR or on its bundles, and claims no loss at the ToR.
The two causes bring the same bytes (`tests/lab/sim/test_same_packets.py`).

**Still open.** The second bundle is missed: in 8 of 10 runs, with two and four members. In one more neither was paged, and the last had the page above.
