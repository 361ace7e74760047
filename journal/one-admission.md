# One rule admits an event, with or without the ledger

`ledger/admission.py` says whether maintenance or a link's far end bars an event. The ledger asks it, and so does the first api node while the ledger is away.
That node judges on the newest knowledge of any api node, which the localizers bring to it. What it has admitted is never judged again.

**The problem.** [Standing in](without-the-ledger.md) began as a second, simpler way to write alerts: it checked `seq`, on one node's last reading, and left the rest to the ledger afterwards.
But by then the event had paged. So the ledger's refusal came too late for the pager and erased the alert for everyone else. That was eight bugs, [ADMIT1](bugs/ADMIT1.md) to [ADMIT7](bugs/ADMIT7.md) and [ADMIT9](bugs/ADMIT9.md).

## Whose knowledge

Every api node runs during such an outage, and only an api node confirms a change of maintenance. It reads the change back before it confirms, so some node knows each confirmed one.

| option | verdict |
| --- | --- |
| the api nodes ask each other | they need no connection to each other today, and an event could overtake the maintenance that should hold it back |
| every api node must admit the event | the one that lagged would then block every page, as the first did |
| **the localizer asks the others, and sends what they know with the event** | taken. It talks to all of them anyway, and the knowledge cannot arrive after the event. It costs one more request for each other node |

A reading of maintenance is whole, and is ranked by the ledger's generation and revision, so that an end travels as well as a start. It is sent only to a node that has an older one.
Of alerts, only those of the event's switch and its link's far end travel, and of each only the events that its page's labels need.

## Remembering a refusal

| option | verdict |
| --- | --- |
| a mark for each switch in the ledger | nodes of the last release append without it, and a restore loses it |
| an age past which an event is dropped | it would drop what paged in a long outage |
| **no refusal for a reason that can pass** | taken. The ledger passes an event over only if it has that event, or a localizer's later one |

An acknowledgement is not a localizer's word, so the feed is read back to the event that it took. That happens only for a switch whose last event is one.

## What is left

- If the ledger took a firing whose answer was lost as the outage began, the localizer fires again at the api nodes. The feed has the first of the two, and the page the words of the second.
- A node that lagged learns of other switches' alerts only when the ledger is back.
