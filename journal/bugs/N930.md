# N930: After a restore, a mended ToR whose rack has since been emptied pages anew

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_out_of_view_after_a_restore.py::test_the_alert_of_a_switch_that_has_been_left_out_since_does_not_page_anew`
- **Found by:** testers of the clients and of the operator's tools, on real processes

**How it showed.** A ToR's alert was open in the backup. The ToR was mended, its alert resolved, and its hosts were taken out of the topology. After a restore
with all nodes restarted it paged as critical, and the page never ended (P20, P14, P21). Seeds 9400105 and 9400107.

**Cause.** [N720](N720.md) let an alert stand wherever no probes showed its place clean. [N850](N850.md) asked for a proof, but not of a switch that is `left_out`.

**Fix.** Such an alert does not stand. That matters only to one that has claimed nothing since writes were lost, and that Alertmanager lacks.
Any other alert of a left-out switch is posted and kept as before ([N508](N508.md)).

**Cost.** If its fault does go on, and Alertmanager has forgotten it, it is not paged again until the switch is probed.
Mended or not, the backup's alert stays in `/alerts` until the switch is probed again or removed.
