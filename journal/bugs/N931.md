# N931: After a restore, a dead switch's page gives way to the warning that the backup had for it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_out_of_view_after_a_restore.py::test_a_lost_page_is_kept_while_its_fault_is_out_of_view`
- **Found by:** a tester of the fix of [N910](N910.md), on real processes

**How it showed.** A spine had a warning; a backup; it died and was paged; all nodes were stopped, restored and started. 31 to 44 s later Alertmanager resolved
the page and opened a ticket, though the spine was still dead (P35, P21). Seeds 9400104 and 9400108.

**Cause.** A switch with an open alert is `faulty`, never `unobserved`. So N910's 30 s were counted as watched.

**Fix.** Nor are they counted while the switch has an open alert and the view does not know its mirror to have worked (`Picture.out_of_view`).
`/alerts` still has the warning: the death is not alerted again ([N911](N911.md)).

**Cost.** As N910's, now also for a switch that has an alert in the backup.
