# O9: False notices after a takeover, and after a ToR's return

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_a_fault_that_was_only_read_from_an_old_alert_is_no_unobserved_loss`, `tests/localizer/test_notices.py::test_hosts_have_time_to_answer_once_their_tor_is_back`

**How it showed.** On real processes: `unobserved_loss` on 9 switches whose faults had ended 47 s before, when a long-paused standby took over;
and `hosts_silent` for a rack just after its ToR came back. The simulator shows neither for that scenario, so both causes are by reading.

**Cause.** A localizer that wakes takes on the alerts that it last knew as open, as faults that are going on, before it has heard any mirror.
And a prober's list of silent hosts lags behind their ToR's return.

**Fix.** `unobserved_loss` needs a fault that this localizer has seen for itself. Hosts are called silent or off no sooner than 3 s after their ToR
was dead, unheard or losing most of its probes.
