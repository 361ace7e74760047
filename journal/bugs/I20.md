# I20: The only top switch is not told from the only prober

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_sound_switches.py::test_the_only_top_switch_is_not_named_for_the_only_probers_own_loss`; expected to fail: `tests/lab/sim/test_sound_switches.py::test_the_only_top_switch_is_named_for_what_it_eats_on_its_way_in`
- **Known issue:** With one prober and one top switch, what that switch drops on its way in, with its copies, cannot be told from the prober's own loss and is not alerted.

**How it showed.** That switch was reported to be named for the prober's own loss. It no longer is: five simulated runs, with loss on the way out, back and both, with
and without egress copies, raised no alert. But neither does a top switch that drops 1% on its way in, with its copies.

**No fix is possible.** A prober makes no copy. In both cases the probe leaves no copy at all and gets no reply, every probe crosses both, and
there is no path that has one without the other. Any rule that alerts the one pages a sound switch for the other. It is listed in
[outcomes.md](../../docs/outcomes.md#what-no-design-can-decide).
