# N539: A quiet second fault makes a dead link's page read thirty times milder

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_two_faults.py::test_a_dead_links_alert_does_not_read_milder_for_a_second_fault`
- **Found by:** a tester of recent fixes

**How it showed.** A ToR dropped all that came from one of its two leaves, and was paged at 96%. When it also began to lose 2%, the alert named the
whole switch, at 1.6%.

**Cause.** The first fault is set aside ([W13](W13.md)), and the alert was made from the second's proof alone.

**Fix.** While the link goes on losing, and costs the switch's traffic four times what the second fault does, the alert keeps the link's rate. It
takes the other's 5 s after the link is mended. The test fails without the fix.

**Limit.** A switch has one alert, so that no longer names the link; its history does.
