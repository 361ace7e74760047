# OUT14: `drain-check` lets all the links of a prober's ToR be drained, though it has servers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_drains.py::test_the_servers_on_a_probers_own_tor_keep_their_uplinks_too`

**How it showed.** With two probers, each beside servers on its own ToR, draining both uplinks of one of those ToRs read `safe`. That cuts its servers off.

**Cause.** Such a ToR is the top of the fabric, so its links counted only as half of the other racks' paths.

**Fix.** A switch above the racks that has hosts must keep `repair.least_paths` of its links, sound and seen. Only its own links and their far ends are counted, and not the paths beyond.
