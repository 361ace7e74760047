# BRP3: SONiC's undo leaves a retired prober's tunnel

- **State:** fixed
- **Kind:** leak
- **Test:** `tests/cli/test_switches.py::test_no_rule_stays_for_an_address_that_is_no_longer_a_probers`

**How it showed.** An independent attempt to break [LEAK1](LEAK1.md)'s fix retired a prober. After the undo, the switch still unwrapped that address's packets.

**Cause.** The undo named only the present probers.

**Fix.** It also names those that the switch's rules do.
