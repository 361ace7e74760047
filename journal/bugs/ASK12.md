# ASK12: A link's held-back alert pages as the link leaves the topology

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_servers_ports.py::test_a_page_stays_held_back_once_its_link_has_left_the_topology`

**How it showed.** An independent record of clients' requests. The link was still in maintenance.

**Cause.** The alert's ends were put in the maintenance's order by the wiring, which no longer had the link.

**Fix.** The two ends are compared in either order. A server that is renamed is another part, and its alert still pages.
