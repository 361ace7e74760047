# Pages that list two causes

Where two causes bring the same bytes, a page says what is true of both and lists them. It is sent if either would be due one.
A proof at one switch gets the list as its alert is worded. Switches that no proof can tell apart share one page.
Wherever the packets do differ, the page names one cause as before, and a switch that is merely off pages nobody.

## The problem

Six known bugs were false pages, and four were lost ones, that no reading of the probes could mend. For each, a test demanded a page in one case and silence in the other.
`tests/lab/sim/test_same_packets.py` shows that hopsight receives the same bytes at the same times in both. So those tests could never all pass.

## Options

| option | result |
| --- | --- |
| Choose the likelier cause | a false page in [N200](bugs/N200.md), [N115](bugs/N115.md), [N559](bugs/N559.md), [W2](bugs/W2.md) and [N872](bugs/N872.md). Tried for [N790](bugs/N790.md), it paged a sound switch in three settings |
| A notice, and no page | a dead spine or a whole dead pod woke nobody: [L19](bugs/L19.md), [N902](bugs/N902.md), [N701](bugs/N701.md), [N27](bugs/N27.md) |
| Read the switches' port states | it would settle most pairs, but hopsight must work from packets alone. Not tried |
| **List both** | chosen |

For switches that cannot be told apart:

| option | why not |
| --- | --- |
| A page for each | a pod that loses its power would send dozens |
| A new kind of record, for a group | every receiver, the acknowledgements and the order of events go by switch |
| File it under one switch, and let a trial follow it | the trial would take that switch for the dead one, and its fault would explain away the other's losses |
| **File it under one switch, with no trial** | chosen: `localizer/alerts/groups.py` closes it itself |

Those four were reasoned, and only the last was built.

## What it gives

In the simulator, on 16 to 19 switches, one seed each:

| case | before | now |
| --- | --- | --- |
| a ToR is switched off, two levels | "forwards nothing" | "dead, or switched off", after 0.6 s |
| one twin dies as the other goes off | no page | one page, after 2.7 s |
| the same within a restart | no page | one page, 4.6 s after the death |
| all the ToRs of a pod die | no page | one page, after 4.0 s |
| its only leaf drops all, without IP-in-IP | no page | one page, after 9.4 s: it waits 6 s for late replies |
| of the only two spines, one is dead and one off | no page, and both read `out_of_service` | one page, after 4.5 s |
| both leaves of a pod eat all that goes down | no page | each is named, after 2.8 s |
| both leaves of a pod die | one was never paged | each is named, the second after 4.8 s |

The last two need no list, since the spines' copies show where each probe went. They were lost for the same reason as the others:
a pod that is cut off has only silent hosts, and a probe for a silent host was evidence against no switch.

## Limits

- **Twins beside a third are the same but for the hash.** In the lab a flow stays on its link when another link goes. So to send again a flow whose path was seen before would show which twin is dead.
  That needs the paths of answered flows, and fails on gear that hashes all flows anew. It was not built.
- **Random loss is shown by spells.** Two events never draw the same packets, so the tests give both causes total loss in the same moments.
- **One case left the list of those that no design can decide:** a ToR that sprays replies and loses a few, against one of its uplinks. The counts on its uplinks differ, so it is only hard ([N228](bugs/N228.md)).
- **Outcomes list no causes.** If a ToR's mirror and hosts stop together, its probes' outcomes read `network_timeout`, as they would for a dead ToR.
- **A checker that reads only `switch`** takes a shared page for a false one when it is filed under the sound switch.

## Causes that were missing

The checks for false statements found pages that named one cause of a pair ([HID2](bugs/HID2.md), [ECN1](bugs/ECN1.md)).

| choice | why |
| --- | --- |
| A dead ToR's page keeps "forwards nothing", has no `seen`, and lists its uplinks | that is true of both causes, so drains still count the ToR as out. "Unreachable" would have made every dead ToR unknown to them |
| Only total loss lists the uplinks | any loss that takes the copies too could be the same on every link's far end. But equal partial faults that begin together are not credible, while two leaves may well share one bad filter |
| A queue is listed at any rate | the limit of 20% was a guess at how long queues stay full, and a stuck queue is full for good |
| Its words no longer say that it drops nearly everything | in `real-gear:81000007` a queue dropped 30%. The ToR interleaved its copies above hosts that never answer, so only runs that were lost whole were seen |
| WRED is listed wherever only replies were lost | the topology does not say which classes have it. The cost is a second cause on some pages for a real fault on the way up |

**Tried, and taken back.** In `cells:81000004` a ToR's page listed three probes, two of which its leaf had dropped on the same link, by a fault that was not yet proved. Each boundary was true.
Listing probes of different neighbours first changed nothing there, since the other two leaves seemed the more suspect. Given more weight, it listed a suspect neighbour's probe in `tests/localizer/test_listing.py`.

**Not covered.** A shallow queue that is always full, and drops a few percent of all packets, looks like random loss. Its page says that congestion is ruled out.
