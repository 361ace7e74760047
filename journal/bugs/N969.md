# N969: Racks behind a dead top switch are said to have hosts that do not answer

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_dead_border.py`
- **Found by:** the tests, once the draws had changed

**Cause.** The replies that are expected allow for dead switches. That waited for the switch's last copies, and then went by its rate, which read as low as 54%.

**Fix.** A proved switch that passes nothing is taken to drop everything.
