# A17: One rerouted run marks a hop as sprayed until a restart

- **State:** fixed
- **Kind:** other
- **Test:** `tests/analyzer/test_evidence.py::test_one_run_that_was_rerouted_does_not_hide_its_hop_for_good`

**How it showed.** By reading. At such a hop a lost probe's switch is not taken from the rest of its run, and copies are not counted.

**Cause.** `Summarizer._sprayed` was never cleared.

**Fix.** A hop is forgotten 30 to 60 s after the last run that was dealt out over it.
