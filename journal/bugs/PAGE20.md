# PAGE20: A hung ToR pages nobody if the topology names port channels

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/repair/gnmi/test_power.py::test_a_port_channel_that_lacp_takes_down_does_not_show_that_the_neighbour_is_off`
- **Found by:** an independent test with inputs from outside the project

**How it showed.** With fast LACP the neighbours' port channels went down 2 to 3 s after a ToR hung, while their members stayed up. It was held back as off in 4 runs of 6.

**Cause.** The state of the named interface was taken for that of its cables.

**Fix.** A port channel that is down counts by its members, and is unknown if LACP lists none. A member has stayed up by its own state, whatever LACP has done, so the page says that the switch is dead.

**Cost.** Without LACP state, a switch behind port channels that is switched off is paged.
