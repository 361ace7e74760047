# UI3: The overview says that no server's link loses, under an alert for one

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_agreement.py::test_a_servers_bad_port_is_among_the_servers_troubles`

**How it showed.** In an independent test of the console, a host's port had a critical alert, and the card for servers said that no link was seen to lose probes.

**Cause.** The card read only notices.

**Fix.** It lists the alerts that name a host too.
