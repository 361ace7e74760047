# RUN2: After a restore, a switch that was added since the backup gets an all-clear while it drops

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_kept_pages.py::test_a_lost_alerts_page_gets_no_all_clear_while_the_restore_has_taken_its_part_out_of_the_topology`
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** The restore took the topology back, so nothing probed that ToR. Its page was resolved at Alertmanager 30 s later.

**Cause.** A lost alert's switch counted as watched unless the view listed it as unobserved, and a view lists only its own topology's.

**Fix.** A switch or link that the topology lacks is not watched. Its page stays until an operator applies a topology, with it or without.

**Webhooks** are told at once to close every lost alert, whether or not its switch is watched, with a note that it was lost and not mended. That is their contract (P50), so it is unchanged.
