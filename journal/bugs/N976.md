# N976: Behind both kinds of policer, a sound fabric's upper switches do not read healthy

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_policed_fabrics.py::test_a_sound_fabric_with_policers_reads_healthy`

**How it showed.** In the full test run, with the test unchanged. No border or spine reads healthy, which is 38% of the switches. See also [L16](L16.md).

**Cause.** A leaf became a suspect by chance, and its trial overran the ToRs' policers and the mirrors above at once. Thousands of policed loopbacks were then last seen at a border or spine,
and `lossy_links.py` held them against those links for 9 s.

**Fix.** A loss that may well have got to a known policer unseen counts against no link.
