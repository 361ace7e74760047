# KEEP1: Ending one port's maintenance ends its whole server's

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/repair/test_ending_at_a_node.py::test_the_other_ports_of_a_server_stay_in_maintenance_when_one_leaves_it`
- **Found by:** a reading of the code, confirmed with a real etcd

**How it showed.** A server with three ports was put in maintenance, and one port's was ended. No maintenance was left.

**Cause.** One record stands for all of a server's ports, and the request deleted it.

**Fix.** The same transaction writes a record for each of the other ports, with the same author and times. A port keeps a record of its own that lasts longer.

**Cost.** An api node of 0.2.0 does not read those records, as with any maintenance of one port.
