# N976: Behind both kinds of policer, a sound fabric's upper switches do not read healthy

- **State:** open
- **Kind:** other
- **Test:** `tests/lab/sim/test_policed_fabrics.py::test_a_sound_fabric_with_policers_reads_healthy`
- **Known issue:** Where both IP-in-IP and mirrors are policed, the borders and spines of a sound fabric may all read `partial`.

**How it showed.** In the full test run, with the test unchanged. No border or spine reads healthy, which is 38% of the switches. See also [L16](L16.md).

**Cause.** Not traced. The test passed at `5743450`, and it is not known whether a change of rules or of the draws made it fail.
