# SET4: `import-netbox` joined two locations that share a name

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_dropped_input.py::test_locations_that_share_a_name_are_different_pods`
- **Found by:** a test with outside inputs

**How it showed.** Two sites' `Hall 1` became one pod, so a pilot's `probing only --pod` probed the other building too.

**Cause.** The pod was the location's bare name.

**Fix.** Locations that share a name get their site added, or their ID if the site is the same too. Each gets a line.

**That fix caused a new bug,** which an independent test of it found. A location that got the same name in another site renamed an excluded pod, and its exclusion no longer matched anything.
`import-netbox` now keeps the file if any pod would lose its name (`tests/topology/test_removals.py::test_a_pod_may_not_lose_its_name_since_its_rules_on_probing_would_lapse`). That also covers a location that is renamed in NetBox, which did the same before.
A file that is edited by hand can still rename a pod, and nothing then warns of its rules.
