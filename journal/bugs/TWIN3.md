# TWIN3: Without IP-in-IP, a right alert beside a silent mirror can gain a wrong detail

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_no_ip_in_ip.py::test_one_that_only_falls_silent_there_is_not[its mirror stops as its twin's link dies]`

**How it showed.** A spine's link dies just as its twin's mirror stops. The right spine is paged, and an update 9.6 s into the run says that its link loses mainly large packets, though it loses all. At 1950147c that test said nothing false.

**Cause.** There were two, and either was enough. The fault had ended at 8 s, and the 7,667 small probes that were sent afterwards counted as spared.
And a run that no copy shows is counted among the lost, but not among the probes. So the large ones seemed to lose many times 100%, beside which the small ones' 100% was far less.

**Fix.** Arms are compared only until the last moment of the fault's latest spell (`tests/localizer/alerts/test_shown_details.py::test_small_probes_that_came_only_as_a_fault_ended_were_not_spared`).
An arm has at least as many probes as losses. With the first alone the table read "small: 3,610 of 3,610, spared".
