# I27: `hopsight switch ..` gave a traceback

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/api/test_careless_requests.py::test_a_name_of_dots_leads_to_no_other_route`

**Cause.** The dots went into the URL as they were, so the request went to the console's page, which is not JSON. Any other server at an
api node's address, such as a proxy's login page, did the same to every command. So did an address with a port that is no number.

**Fix.** Dots are escaped. An answer that is neither JSON nor Arrow counts as none, and the next node is asked. An address that is no URL is
refused in one line. Those two are tested in `tests/cli/test_careless_commands.py`.
