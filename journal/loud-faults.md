# Keeping watch beside a loud fault

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** Each scout has a port of its own, so a dead spine of 32 loses one scout in sixteen, and each is a lead. A prober
got 28,000 leads a second and could follow a tenth. The lead of a quiet fault was as likely to be shed as any, and coverage said so.

| option | |
| --- | --- |
| Account for shed leads rack by rack | true for a dead leaf, but every rack is behind a spine |
| Try each lead again with two probes | cheap on the wire, but Python would still touch each lead |
| Pin scouts round the fault | a reply cannot be steered |
| **Keep each NIC's scouts to one port for 3 s** | a dead flow is then a silent NIC, which raises no lead; a lossy one raises one, and is not counted again |

Only the last was built. It is one number in the plan, and is used only from when a known fault of 1% or more makes leads be shed
until that fault ends. The census keeps its random ports, so black holes are still found, though later.

Simulated, 400 racks, with half of today's scouts; the share of undisturbed switches not called healthy from second 10:

| fault | before | after |
| --- | --- | --- |
| a dead leaf | 36% | under 5% |
| a dead spine | 100% | under 5% |
| 50% loss on a spine | 97% | under 5% |
| 5% loss on a border of 8 | 94% | under 5% |

One dead border of two kills three scouts in four, which takes [more probes](healthy.md#behind-a-dead-switch).

## A known fault explained too much

A flow that died in its ToR's rack was put down to any known fault on its path, or on any leaf of the pod. So a ToR that ate whole
flows of replies stayed `healthy`. A tracer now says how far its flow got, and a dead flow is put down only to a fault that
kills flows, at the switch where it ended or the next (`prober/known.py`). The localizer has the same rule.
