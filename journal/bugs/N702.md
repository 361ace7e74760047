# N702: A switch whose fault ends with its maintenance is paged when it is back

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_one_that_ends_with_it_is_not`, `tests/localizer/alerts/test_explained_alert.py::test_after_maintenance_only_losses_from_after_its_end_raise_an_alert`
- **Found by:** a tester of the core, on real processes

**How it showed.** A switch was down during its maintenance, and both ended together. One or two seconds later it was paged for a loss of 1.5% or 21%.

**Cause.** A proof may rest on losses that are 3 s old, and only the moment of writing was compared with the maintenance. The rate was those losses over all the probes since.

**Fix.** A new alert, or a rise to critical, needs three lost probes that were sent after the work on that switch, or on its link's far end, had ended (`Alerting._is_left_from_work`).

**Cost.** Losses are dated to within a round, so a fault that outlasts the work is alerted half a second later, and then the time of three losses.
