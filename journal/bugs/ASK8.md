# ASK8: Both uplinks of a ToR are reserved as `safe`, if the second is down as it is asked

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_drains.py::test_a_link_that_is_down_just_now_is_not_reserved_beside_its_racks_other_uplink`
- **Found by:** an independent test of the clients, on real processes

**Cause.** A drain judged only the racks that it took a path from just then. A reservation lasts for hours, and a flapping link is soon back.

**Fix.** A drain is also held against the other maintenance by the topology alone, for racks and for servers.
