# RUN1: A restore puts a maintenance that has expired back in force

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_countdown.py::test_one_that_a_backup_brings_to_another_machine_ends_by_a_clock_that_the_fleet_shares`
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** A backup was made during a maintenance, and restored after it had expired and the api nodes' machines had rebooted. The switch was muted again for all the time that had been left.

**Cause.** The time since a note counted only on the machine that wrote it, until that rebooted.

**Fix.** A note also has each end by the wall clock, if most probers and analyzers share its writer's clock. A node whose clock they share goes by that, once for each maintenance.

**Cost.** Such a maintenance ends up to 13 s late. Where no clock is shared it lasts as before, since nothing then tells the time.
