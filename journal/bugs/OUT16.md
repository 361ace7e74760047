# OUT16: While nodes fail in a large fabric, a few notices and rates are wrong

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_undercount.py`; `tests/lab/sim/test_notices_at_a_takeover.py`; in `tests/localizer/test_notices.py`, `test_a_silent_host_is_not_called_off_while_so_few_copies_come_that_any_port_may_have_had_none`, `test_a_stall_that_begins_as_its_probers_pause_ends_is_no_silence` and `test_hosts_have_time_to_answer_under_a_standby_that_takes_over_just_as_their_tor_is_back`; `tests/localizer/alerts/test_rise_to_critical.py::test_a_new_owner_does_not_narrow_a_chips_alert_to_the_link_by_which_it_follows_it`

**How it showed.** In the audits `larkfield --seed 470002`, `crowded --seed 470001` and `crowded --seed 9932`.

| what was said | what was so |
| --- | --- |
| `hosts_off`, for 13 s at 1,200 switches and for 1 s at 12,000 | the rack's hosts were only silent, and its mirror lost 90% |
| a leaf's link loses 0.49% | it lost 3%, with the copies, while four nodes were away |
| `prober_loss`, 21 s after that loss had ended | a standby had just taken over |
| `hosts_silent` for one host, for under a second | it had stalled for 4.99 s, as its prober stuttered |
| a 95% interval | it held the true loss in 74 to 82% of alerts |
| one, and then two, of a spine's links | their whole chip was faulty, as the alert had said before its owner failed |

**Causes and fixes.** [rates-and-all-clears.md](../rates-and-all-clears.md) has those of the rates and notices.
A new owner follows a chip by way of one link, which then fits the losses as well. So an alert that has named a chip for 10 s, or was taken over, is no longer narrowed to a link of that chip. That cause was read from the alert's events, and the rule is tested on the bench only.

**Not traced.** At 12,000 switches, 16 racks had `hosts_silent` for one host. Ten had hosts that were switched off, so there it may be true, as in [TRU2](TRU2.md). The other six were not shown to have the cause above.
