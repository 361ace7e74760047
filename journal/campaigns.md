# What the campaigns draw

Faults are drawn at the rates at which the promise makes them due, whatever the system can find.
They are placed so that each can be told from the others, and cases that pile up have campaigns of their own.
Every check has a name, and a campaign's report counts failures by that name and by the shape of the fault.

## The problem

The earlier campaigns reported 2,997 of 3,000 faults alerted in time, while the same code paged for sound racks on any fabric
with a server switched off. They drew no shut link, full queue or policer. And they drew odd faults at rates that suited the method:
black holes from 0.5%, corruption at 2%, loss of large packets from 5%, links from 2%. The promise says 0.1%.

On the first four scenarios of `production`, that method alerted 33 of 87 due faults in time, called 35 of them healthy,
and named 23 sound switches.

## Choices

- **The least due rate, seven times in ten.** A miss is likeliest there. The rest go up to total loss, where other things break.
- **Random placement was not kept.** With two leaves in a pod and one of them faulty, a ToR's fault looks just like a fault of its one
  clear link. No method could pass that, so a failure would teach nothing. A draft refuses an event that would leave a faulty switch
  fewer than two clear links to a tier. With three tries for each switch a scenario had 14 faults; it now gets eight tries.
- **Checks are the same functions for drills and simulations.** The simulator's outcomes come from its seals, and it samples the wire
  at one probe in 7 instead of 211. At 211 the check of `nic_cap` could not have told three times the cap from chance.
- **An alert's link and chip are judged 10 s after it first names the fault,** no longer as it fires, since an alert may now be narrowed
  by updates.
- **The scenarios that tests replay are files.** They were seeds of campaigns, so any change to a draw silently changed the test.

## What the new checks found at once

In scenarios that had passed until then: 270 probes that hosts dropped were called `network_timeout` (151 allowed) while a rack's mirror
and hosts choked together, with no egress copies; a rack behind a link that lost 86% was called `hosts_silent`; and a second bad
link took over the first one's alert, which is a false all-clear.

The script that ran the published rule beside ours read the old plans; `benchmarks/published_rule.py` now works from the ground truth alone. The old figures are in [simulator.md](simulator.md).
