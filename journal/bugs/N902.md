# N902: If one switch goes off and its twin dies within one gap of hopsight's own, they cannot be told apart

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_off_across_a_restart.py::test_where_one_goes_off_and_the_other_dies_within_the_gap_they_share_one_true_page`
- **Found by:** a control for [N900](N900.md), in the simulator

**How it showed.** Of three borders, one went off and one died during a restart of 1 s. Neither was paged in 19 s.

**Cause.** No view says yet that the switch is `out_of_service`, so [N900](N900.md)'s fix has nothing to go by. To the new localizer both stopped in the same moment, which is [L19](L19.md).
The false page is inferred from N900's runs, and was not seen in this one.

**Fix.** The two share one page, which says that at least one of them is dead: see [two-causes.md](../two-causes.md).
