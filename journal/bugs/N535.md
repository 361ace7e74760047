# N535: Time without probes makes an all-clear later than 60 s

- **State:** fixed
- **Kind:** other
- **Test:** `tests/localizer/test_crowding.py::test_a_clean_spell_goes_on_under_a_new_topology`
- **Found by:** the check from outside

**How it showed.** In `python -m audit restores --seed 73004`, three alerts resolved 65 to 68 s after their faults had ended. A new topology and a full
ledger had stopped all probes for 17 s of that.

**Cause.** Each alert's clean spell, by then 13 to 17 s long, began again under the new topology. It outlived every other gap and restart.

**Fix.** It is taken over by the switch's name. The test fails without the fix.

**Limit.** An all-clear needs 30 s of clean probes, lest a flapping fault be cleared unseen. So if nothing at all is probed for over half of the 60 s, it is
still late by the excess: no alert may resolve while hopsight is blind.
