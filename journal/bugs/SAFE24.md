# SAFE24: A gNMI feed that brings no port's state looks sound

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/gnmi/test_feed.py::test_a_feed_that_brings_no_ports_state_is_in_trouble_before_anybody_asks`, `tests/repair/gnmi/test_feed.py::test_a_feed_says_which_counter_or_interface_it_lacks`

**How it showed.** An independent test with inputs from real gear sent whole containers through gnmic, and the FCS count under another path. `status` said nothing, and every switch counted as followed.

**Cause.** The feed's health rested on the sign of life alone.

**Fix.** `status` names a switch that refuses the feed, that sends no port's state, that has other names for its interfaces, or that lacks a counter. Drains and verifications say what did not come. Whole containers behind gnmic stay unread.

**Cost.** Eight switches' states are read once without being asked for.
