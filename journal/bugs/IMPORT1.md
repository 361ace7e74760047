# IMPORT1: Servers that run FRR import as switches, and an IPv6 address in a hostfile loses its last group

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_containerlab.py::test_a_server_that_runs_a_routers_image_is_not_taken_for_a_spine`, `tests/repair/test_host_names.py`

**How it showed.** Two servers that speak BGP to two leaves became spines, the prober went on a leaf, and `check` said valid. In a hostfile `2001:db8:2::1` was read as one slot of `2001:db8:2:`.

**Fix.** A node with a router's image and no host on it is wired just as a spine is. The import asks for `--host` or `--switch` if a host has such an image too, or if the node links only to network systems. Only a word with one colon has a count of slots.

**Left.** Where switches and two-homed servers all have a router's image, and some host has another, the servers are still guessed to be switches. Each such guess is printed. No IPv6 address is kept, so a host cannot be asked for by one, and the answer says so.
