# OUT17: The lab's relay prints tracebacks, and one check takes minutes at full size

- **State:** open
- **Kind:** other
- **Test:** none yet

**The relay.** The audit's run `together` printed `Fatal error on transport` 29 times. `_Side.eof_received` passes an end of file to a side that is already closed, and uvloop raises `RuntimeError` there, where `OSError` is expected. That call was ending anyway.

**The check.** In the audit's run `larkfield`, the drill's `untested_is_said` had not ended after three minutes, and was stopped. `Layout.below` walks all that is below a switch anew for each path to it.
With its answers kept, the whole verdict took under two minutes. That was done only for that record.
