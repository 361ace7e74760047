# N422: Sound top switches are paged when every prober loses nearly all of its probes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_side_by_side.py::test_no_top_switch_is_named_when_every_prober_loses_nearly_all`
- **Found by:** a tester's lead, followed in the simulator

**How it showed.** Both probers lost 99% of what they sent, and both borders were paged 3 s later. With 99% of what they received it took 10 s.

**Cause.** Two probers that lose, and two borders that lose on their links to them, fit equally well. At such rates the errors in the counts swing the odds by 10 either way, and in the end one weighing passed.

**Fix.** A direct control. A top switch is named for 1% or more on its links to the probers only if another one in use is shown to lose over three times more or less there
(`neighbours.do_top_switches_lose_alike`). If none is, each prober gets a `prober_loss` notice. The test failed without the fix.

**Cost.** If every top switch does begin to lose alike on its links to the probers, within the same second or so, there is that notice and no page. No probe tells the two apart.
