# N910: After a restore with the analyzers restarted, a switch that died after the backup gets an all-clear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_kept_pages.py::test_a_lost_alerts_page_gets_no_all_clear_for_as_long_as_its_switch_is_unobserved`
- **Found by:** a tester of the fix of [N856](N856.md), on real processes

**How it showed.** A backup; a spine died and was paged; all nodes were stopped, restored and started. 30 to 40 s later Alertmanager resolved the spine, which was
still dead (P35, P21). It read `unobserved`, and was not paged again. Seeds 9140040 and 9140041.

**Cause.** A loss of writes deleted the last view, and with it the only record that the switch's mirror had worked. Without that a proof is held for good.
And an api node counted N856's 30 s as watched, though this switch was out of view.

**Fix.** The 30 s are counted for each switch, and not while it is `unobserved`, even once the loss is over an hour old. A kept alert is renewed, so that it does not lapse.
With it, the tester's script had the alert still at Alertmanager after 62 s. Nobody has tried to break the fix. The switch is still not paged again: [N911](N911.md).

**Cost.** A lost alert whose switch was mended, but is off, unmirrored or in maintenance, stays at Alertmanager until 30 s after that ends, or after the switch leaves the topology.
