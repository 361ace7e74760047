# C5: The runbook's own query blames a sound host

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_sql_answers.py::test_probes_that_a_dead_prober_never_reported_are_put_on_no_host`

**How it showed.** After the probers were killed, `hopsight query` put 3,051,513 unanswered probes on one sound host, while the
hosts of a dead rack had 14,000 each. `trace` disagreed on 56 of 60 sampled probes.

**Cause.** `Targets.of` read a probe beyond its plan as one to the first NIC.

**Fix.** Probes that a dead prober never reported are put on no host. (Commit 2aaebc0.)
