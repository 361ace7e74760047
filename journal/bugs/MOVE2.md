# MOVE2: While any prober is down, a removed switch's alert never resolves

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_moved_pods.py::test_a_removed_switchs_alert_resolves_while_a_prober_is_down`, and the last one of `tests/localizer/cells/test_seat.py`
- **Found by:** an independent check of the clients' record

**How it showed.** A paged ToR was removed with `topology apply` while one of two probers was down. Its alert was still firing 70 s later.

**Cause.** A prober that is not live may be at work on a newer topology, which has the switch. So the localizer waited until every prober was live.

**Fix.** While a prober is missing, the localizer asks the ledger which topology is applied, and resolves the alert if that is the one in use. It asks after it has read the alert, and a quorum answers, so the answer is no older than the alert.
The node's own polling would not do, since a single store answers that.

**Cost.** With a prober down and no quorum of stores as well, the alert stays open until either is back.
