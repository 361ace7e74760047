# I14: Settings are accepted under which the system cannot keep its word

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/base/test_careless_files.py::test_settings_under_which_the_system_could_not_keep_its_word_are_refused`

**How it showed.** With `alerting.warning: 0.01`, 0.1% loss was never alerted. `.inf` for `promise.seconds` or `probing.headroom`
crashed the probers. With one name for a prober and an analyzer, `status` missed the prober's death.

**Cause.** `config.py` had no such checks.

**Fix.** All three are refused. (Commit 98085cf.)

**Cost.** Nodes that share a machine now need a name each. That broke two benchmarks: see [R8](R8.md).
