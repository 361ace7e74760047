# N932: After a restore, a ToR that still cuts its hosts off gets an all-clear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_out_of_view_after_a_restore.py::test_a_lost_page_is_kept_while_its_fault_is_out_of_view`
- **Found by:** a tester of the fix of [N910](N910.md), on real processes

**How it showed.** A backup; a ToR began to drop all for its hosts, with the copies, and was paged; a restore. 30 to 37 s later Alertmanager resolved it (P35, P21).
Seeds 9400101 and 9400103.

**Cause.** To a localizer that has started afresh, that fault looks like silent hosts ([N122](N122.md)). The ToR read `partial`, so N910's 30 s were counted as watched.

**Fix.** Nor are they counted while its reason is `hosts_not_answering` (`Picture.out_of_view`).

An alert in the backup hides that reason. The page then stays for as long as that alert is open and does not stand, as it did to the end of two runs of 50 s in the simulator.

**Cost.** The lost alert of a mended ToR whose hosts are stalled or off stays at Alertmanager until they have answered for 30 s.
