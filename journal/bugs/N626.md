# N626: A page's rate is lowered by the losses of congestion that began after its fault had ended

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_claims.py::test_a_pages_rate_is_not_lowered_by_congestion_that_follows_its_fault`
- **Found by:** a developer of the localizer, in the simulator

**How it showed.** A ToR lost 0.5% for 3 s, and its ports were congested from the fourth second. At 6.6 s its alert was updated to 0.039%.

**Cause.** The second fix of [N260](N260.md). The trial gives a small share of the queues' losses to random loss, and the recount takes those for the fault's.

**Fix.** The recount is given up once the switch loses three probes of one run. A fall then needs two proofs, as before.
