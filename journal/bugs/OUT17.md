# OUT17: The lab's relay prints tracebacks, and one check takes minutes at full size

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/test_relay_process.py`; `tests/lab/checks/test_strict.py::test_what_is_below_a_switch_is_worked_out_once`

**The relay.** The audit's run `together` printed `Fatal error on transport` 29 times. `_Side.eof_received` passes an end of file to a side that is already closed, and uvloop raises `RuntimeError` there, where `OSError` is expected. That call was ending anyway.

**The check.** In the audit's run `larkfield`, the drill's `untested_is_said` had not ended after three minutes, and was stopped. `Layout.below` walks all that is below a switch anew for each path to it.

**Fix.** The relay passes neither bytes nor an end of file to a closed side. `Layout.below` keeps its answers, and `faults_bit` sorts the harmed probes once, where it went through them for each fault.
