# N40: A sweep left out the runs that did not end

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/test_sweep.py::test_a_run_that_does_not_end_fails_and_its_due_faults_are_missed`

**How it showed.** Runs in which the localizer never finished (X1) were in no table, so the figures were those of the easier seeds.
A run that raised an exception counted as wrong, but with no due faults. One whose process died held the sweep up for good.

**Cause.** A result was written only when a worker returned one, and nothing limited a worker.

**Fix.** Each run has its own process and a limit on its CPU time (`--cpu-limit`), which the kernel keeps. A run that crashes or
reaches the limit fails, and its due faults count as never alerted. A sweep writes each run down as such when it starts, and again
when it ends, so one that is stopped counts those under way too. The tables give `unended`, and `never` apart from `late`.

**Cost.** Faults that such a run did alert before it stuck count as missed too.
