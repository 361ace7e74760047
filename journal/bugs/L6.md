# L6: One pod's suspects take every place for a trial

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_crowding.py::test_one_pods_suspects_do_not_keep_another_from_its_trial`, `tests/localizer/test_crowding.py::test_one_pods_suspects_do_not_take_anothers_probes`

**How it showed.** Policers, a dead leaf or a lossy prober made many false suspects. Real faults elsewhere were suspected, and
never tried.

**Cause.** `trials._open_new` had 11 places for the whole fleet.

**Fix.** In a large fleet each area has places, and a claim on probes, of its own. (Commit ac1ad0a.)

**Cost.** More suspects are tried, which showed two holes in the check before an alert: [L1](L1.md) and [L2](L2.md).
