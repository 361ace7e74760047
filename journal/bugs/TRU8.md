# TRU8: A congested spine that polices IP-in-IP is paged for 97% loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_overrun_policer.py::test_routed_losses_bear_out_the_loopbacks_only_if_they_are_as_heavy`

**How it showed.** In `innocent:9400004` at `5db2fba5`.

**Cause.** Its policer took half of the loopbacks, and its full queues 0.5% of the routed probes. Those were sprayed, so each seemed a lone loss. One fault fitted both, and any few routed losses ruled out a policer.

**Fix.** Where a known policer may have taken a quarter of a fault's losses, routed probes must lose at least a quarter as often as the loopbacks. With that alone added, the seed has no alert.
A first try asked for nine tenths of the losses, and only put the page off by a second.
