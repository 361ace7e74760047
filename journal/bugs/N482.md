# N482: Without IP-in-IP, a switch that eats most packets one way is called down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_two_causes_or_one.py::test_a_leaf_that_eats_all_on_the_way_up_is_not_called_down_where_no_switch_ends_ip_in_ip`
- **Found by:** trying the fix of N354 on other faults

**Cause.** A first alert says `down` if no probe has passed since the last loss. That set the time at which a routed probe was sent against the time at
which a loss was told, which is later. Only loopbacks were allowed for that.

**Fix.** Where no loopback can visit, routed probes are too. A dead switch there may first be called `loss`, and `down` by an update.
It showed once the fix of [N354](N354.md) had this fault alerted, and was seen without this one.
