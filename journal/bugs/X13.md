# X13: At full size on one machine, alerts are late and the probers shed most of their plan

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_pacing.py::test_a_busy_prober_makes_way_for_analyzers_while_they_lag`, `tests/localizer/test_crowding.py::test_a_localizer_that_is_behind_lets_a_fault_that_has_paged_wait`, `tests/localizer/test_crowding.py::test_one_policer_does_not_have_every_switchs_probes_looked_up`, `tests/lab/network/test_processes.py::test_on_a_full_machine_each_worker_has_the_claim_of_a_node`, `tests/prober/test_rates.py::test_at_the_pace_that_one_machine_has_room_for_all_of_larkfield_gets_the_probes_that_healthy_takes`. No test shows the late alerts, since in the simulator computing takes no time
- **Known issue:** At full size on one machine that is too small or slow for it and its lab, up to one fault in a hundred is alerted late, by up to 6 s. Short outages are the latest, with faults in one class or in a rack of under ten NICs.

[Room to spare on a full machine](../full-machine.md) and [Sending evenly](../even-sending.md) have the present causes and runs. What follows is older.

What follows was measured with one cell. [Cells](../cells.md) and [suspects at full size](../suspects-at-size.md) have the later runs.

**How it showed.** `larkfield` on 32 cores that the lab shares had 266 to 294 of 300 faults in time, and about 90% of switches `partial`.

**Cause.** The machine is full: the lab takes 9 to 11 cores and the system 15, for 30 to 40% of the baseline's planned work.

- *Why the probers shed.* They waited for the lab: Linux shared the machine out by session, and the lab's 24 workers were in one, so nine probes in ten
  waited over 20 ms. With that mended they wait for cores themselves.
- *Why alerts were late.* Not for want of a baseline. In the simulator at full size, with the pace held at 39%, all 91 faults paged within 5 s. On real
  processes the late ones were suspects within 1 to 4 s, and then waited: the localizer made a pass only every 0.45 s, so each suspect kept its marked probes
  for longer than it needed them, and the suspects queued. The probers took whatever the machine had left, which slowed the analyzers and the localizer.
- *Why switches read `partial`.* Too few large probes. In the simulator at full pace, 1 to 3% do.

**Fix.**

- The localizer fetches its counts ahead of need, reviews only policed switches, and no longer makes a table of the fleet's ports for each weighing. On 33 s of
  recorded reports, the first two took it from 0.89 of a core to 0.72, with the same orders, views and alerts.
- In a large fleet an alert's kind is checked twice a second, and a localizer that is behind weighs a fault that has paged every 2.5 s.
- Each of the lab's workers has its own session.
- A busy prober that falls well below the pace that `healthy` needs goes on down while it is short of its core: to 85% of the needed rate, a tenth of that
  large. Its follow-up is not cut until it is slower still.

One run each, on like machines whose hosts had other work. *Stolen* is the cores that the host took. Each of the four tests was seen to fail without its fix.

| | in time | alerted at all | p50 s | `partial` | stolen |
| --- | --- | --- | --- | --- | --- |
| d24d86c | 222 of 300 | 282 | 6.3 | 95% | 2.4 |
| the faster reading and the sessions alone | 218 of 300 | 277 | 7.2 | 85% | 1.2 |
| all, but down to the needed rate only | 260 of 300 | 289 | 6.2 | 98% | 2.0 |
| all | 286 of 300 | 300 | 3.3 | 96% | 1.0 |
| much the same, for the first 75 s | 173 of 173 | 173 | 2.7 | 97% | 0.6 |

The last two rows are the runs by which the 85% was chosen, and all are of the drill's own seed. Thirteen of the 14 late faults began after second 82, once an
analyzer had been killed and had come back; that was not traced. Three runs of other settings lost 8 to 12 cores to the host, and had 16 to 114 of 173 in time.

**Cost.** On a machine that is so full, a ToR gets about 100 large probes a second where it had 300, so a fault that takes only large packets is later still.
Such a ToR read `partial` already, but now most switches above the ToRs do too. At 85% of the needed rate, 4 faults in 10,000 drop no probe in time.
A prober returns to its usual pace only once its `load_percent` is under 92.

**Failed attempts.**

- Twice the marked probes for suspects: the analyzers fell 1.5 s behind, and 84 of 173 were in time. With still more, 36.
- Small probes in place of large at the same load: 219 of 300. Shedding at a shorter delay as well: 202. Shorter passes of weighing: no gain.
- Earlier, a sketch with a third of the large probes had a p99 of about 4 s. It called switches healthy that it had not tested with enough of them, which is a wrong answer.
