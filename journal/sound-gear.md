# Sound gear that drops probes

> Partly superseded: the distinctions stand, but the rules, times and figures are those of a localizer that has been replaced. See [deciding.md](deciding.md).

**Decision.** Shut links, switches that refuse or police IP-in-IP, and hosts that are off are learnt from the probes.
None needs a feed from the operator. Each gives a notice, and the losses that it explains are excused.

## The problem

All of them drop every loopback on some route, which is what a dead link does. `routine` has them all and no fault.

| Seen | Called | Because |
|---|---|---|
| loopbacks die on a link, and routed probes do not | shut | routing avoids it |
| routed probes die there too, as often as routing would send them | dead | a customer's packets would |
| loopbacks die inside a switch on all its links, and its copies keep coming | refusing | it ends no IP-in-IP |
| it loses the ends of runs far more than their middles | policing | random loss has no such bias |
| a NIC answers nothing for 6 s | off, or silent | by whether its ToR's egress copies come |

## Options

- **Ask the operator** for link state and maintenance. Maintenance is taken that way. Link state is not: a feed that
  is late by a second would page, and the drills give none.
- **Call a loss evidence unless an excuse is known.** A link that has just been shut then pages before it is tested.
- **Call a whole run's loss evidence only if its link carried others just before and after.** Kept. It delays the alert
  for a dead link by a second, and no alert for random loss.

## What failed

- Losses were first counted against `healthy` as they came, so each shut link left its neighbours `partial`. They now
  count after 2.5 s, if nothing has explained them.
- A dead switch looked like one that refuses IP-in-IP, when the lab let it send a copy for a packet that a second fault
  had taken. The lab was wrong, and is mended; a refusing switch must also still be reached.
- `decap_limited` stays for two minutes after a policer is last seen, since a switch that is spared cannot show that it
  has stopped. The checker counts that as a notice without a cause. It is not mended.
