# WIRE4: A dead member of a bundle is paged as a slight black hole, or a full queue

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_fabric_files.py::test_a_dead_member_that_no_loopback_takes_is_not_called_slight_nor_a_full_queue`

**How it showed.** One of a bundle's two members dropped everything. The page said a black hole of 0.5%, and a second page 13%, both with "short outages, or a queue that drops nearly everything".

**Cause.** Every loopback took the sound member, and they were most of the probes that the rate was counted over. And the two causes were listed for any whole runs that were lost, even once repeats had shown a black hole.

**Fix.** A link that loses far more of routed probes than of all gives their rate (`extent._of_routed`). An alert for a black hole no longer lists outages and queues, which spare a flow when it is sent again.
