# N445: The upgrade resolves the alert of a bad link that is shut

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_new_topology.py::test_an_alert_from_before_the_upgrade_is_followed_at_the_same_part`
- **Found by:** a tester of the operator's tools

**How it showed.** A link was paged under `89bdff4`, acknowledged and shut. 30 s after the upgrade its alert was resolved, and both ends read healthy.

**Cause.** An old alert's signature has another form, so the whole switch was followed, and its other links were clean.

**Fix.** The link, chip or side is found from the old signature and the alert's names; so are its class and size. The test was seen to fail without the fix.
