# A11: Outcomes come late if a prober dies during a topology change

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/topology/test_reload_failures.py::test_a_dead_probers_batches_are_sealed_in_time`

**How it showed.** On a real cluster a batch stayed open for 11.5 s.

**Cause.** The analyzers restarted just before they would have given the batch up, and the 5 s began afresh.

**Fix.** An analyzer seals a dead prober's batches before it changes topology. (Commit d98b253.)

**Cost.** With a single analyzer, nothing is probed for up to 6 s longer: see [R10](R10.md).
