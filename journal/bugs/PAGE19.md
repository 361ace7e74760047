# PAGE19: A ToR whose uplinks are shut in turn pages

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/gnmi/test_power.py::test_uplinks_that_are_shut_in_turn_page_nobody`
- **Found by:** an independent test of the clients and connectors

**How it showed.** Two uplinks were shut 15 s apart, and the ToR paged. So did a ToR that was off, when its alert came 14 s late.

**Cause.** Two neighbours had to have gone down within 10 s of the alert, so that one old fault and one lie cannot hide a dead switch.

**Fix.** Two other kinds of second witness now count: the switch itself, if it still answers and has all those links down; and its silence, if two neighbours went down just as that began.

**Cost.** A switch that is switched off when only one uplink is left still pages. It looks the same as a dead one whose last neighbour lies.
