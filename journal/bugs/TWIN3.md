# TWIN3: Without IP-in-IP, a right alert beside a silent mirror can gain a wrong detail

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_no_ip_in_ip.py::test_one_that_only_falls_silent_there_is_not[its mirror stops as its twin's link dies]`

**How it showed.** A spine's link dies just as its twin's mirror stops. The right spine is paged, and an update 9.6 s into the run says that its link loses mainly large packets, though it loses all. At 1950147c that test said nothing false.

**Cause.** Not traced. It began between 10710f88 and 13828bce, which changed the routed controls.
