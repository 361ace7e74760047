# N5: One due fault in ten never gets its alert on a simulated working day

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_working_day.py`; what is left: `tests/lab/sim/test_quiet_loss_still_missed.py::test_tors_whose_hosts_police_their_replies_are_paged_in_time_for_black_holes_under_policed_mirrors`
- **Known issue:** Among many faults and routine events, some quiet faults are paged late or never; where every mirror is policed at 20,000 copies a second or less, about one in four, and more if the fabric has several cells, bundles or bonded servers.

**How it showed.** 73 of 481 due faults in `production:3700000-3700027`, in 24 of the 28 runs, on ee956b2.

**Causes.** The first 20 of those seeds have 48 such faults of 383. Each was followed through the localizer, twice a second.

| faults | where | what stopped it | see |
| --- | --- | --- | --- |
| 25 | the three runs with every mirror policed at 10,000 or 20,000 | too few probes for each suspect, and overrun mirrors above | [L15](L15.md), [X6](X6.md), [L13](L13.md) |
| 7 | 0.1% at or above ToRs that police IP-in-IP at 3,000 a second | too few loopbacks, and the policer's own losses among them | [L15](L15.md), [N222](N222.md) |
| 4 | 0.1% in outages of 0.05 ms, three beside a lossy prober | a policer, a deep queue or that prober stays a rival | [L13](L13.md), [N225](N225.md) |
| 3 | eaten at a ToR's host ports, where packets are sprayed | put on the way home | [N221](N221.md), fixed |
| 2 | east-west at a leaf above a ToR without IP-in-IP | the trial got no probes | [N220](N220.md), fixed |
| 2 | at a ToR whose policer had just been met | that burst stayed the best fit | [N222](N222.md), fixed |
| 2 | one host's port; a black hole for replies | no trial was opened in time | not traced further |
| 1 | 1.5% in outages across a spine | taken for links that flap | [N223](N223.md), fixed |
| 1 | a black hole of 4% below a spine that is off | a control that could never pass | [N224](N224.md), fixed |
| 1 | sprayed replies | a full queue stays a rival | [N228](N228.md) |

**What the fixes gave.** They mend their own cases. On unused seeds, where half of the misses are behind policed mirrors, the difference is within chance.
The later trees also hold other fixes of the same days.

| seeds | tree | due | in time | late | never |
| --- | --- | --- | --- | --- | --- |
| eight of the above, chosen for the mended causes | d24d86c | 152 | 139 | 2 | 11 |
| | 777bcf0 | 152 | 147 | 1 | 4 |
| `production:4200000-4200011`, unused | 95707eb | 184 | 164 | 9 | 11 |
| | a2308f8 | 184 | 168 | 3 | 13 |

No sound switch was named in these, or in `innocent:4200000-4200005`. One alert listed wrong probes ([N229](N229.md)). Runs of 104 s were cut to 56 for 777bcf0 and the unused seeds.

**What is left.** Policed gear, first of all. Then one host's port, which at its least due rate costs its ToR 0.04% and is often suspected too late; and outages
of 0.05 ms, whose whole runs are put on a policer, so that the trial goes on sending long runs and no routed controls.

**Shadows.** [Unmarked probes for the rate and the controls](../shadows.md) mend about a third of the misses where every mirror is policed. That file traces them, and lists what is left.
