# TRU9: East-west loss is said to be on the way up, beside a lossy neighbour

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_shown_details.py::test_loss_on_the_way_up_beside_more_east_west_is_shown_only_on_several_links`

**How it showed.** In `production:9400004` at `5db2fba5`.

**Cause.** Twelve of the spine's losses went east-west, and five up. All five came from one leaf, whose own fault was not yet proved.

**Fix.** Where most go east-west, the rest show no direction if they lie on one link. With that added, the seed's alert names none.
