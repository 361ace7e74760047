# SET4: `import-netbox` joined two locations that share a name

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_dropped_input.py::test_locations_that_share_a_name_are_different_pods`
- **Found by:** a test with outside inputs

**How it showed.** Two sites' `Hall 1` became one pod, so a pilot's `probing only --pod` probed the other building too.

**Cause.** The pod was the location's bare name.

**Fix.** Locations that share a name get their site added, or their ID if the site is the same too. Each gets a line.
