# NOT9: Live spines are said to be dead where no switch ends IP-in-IP

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_true_notices.py::test_switches_that_send_copies_are_not_called_dead_where_no_loopback_gets`

**How it showed.** In `real-gear:63300002` one spine died. An `ambiguous_loss` notice said that all the switches below its border had.

**Cause.** By reading: with no loopbacks and with sprayed packets, no probe counts as having passed a spine.

**Fix.** Where no loopback gets, that notice also needs the switch's copies to have stopped.
