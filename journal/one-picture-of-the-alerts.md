# Paging from one picture of the alerts

The notifier and gNMI work from one set of alerts: what any node last read from the ledger, followed by the unconfirmed events.
A node that cannot know whether a page is wanted sends it. Only the ledger's word ends a page.
No page waits without a deadline for the ledger, the labels, gNMI or a large post.

**The problem.** The path for an outage posted only the stand-in's events, and gNMI reviewed only the ledger's. Independent tests found each thing that fell between the two: [PAGE10](bugs/PAGE10.md) to [PAGE13](bugs/PAGE13.md).

## Which open alerts a node may page without the ledger

An alert that is open in a node's memory and missing at Alertmanager has either never been sent, or been resolved by a node that knows more.

| option | why not |
| --- | --- |
| none, as before | a dead switch waits for the stores |
| all | a node that is cut off alone, or was paused, reopens each page that the other has resolved |
| only while every node lends batches | with one api node down as well, nothing lends, and the page is lost just when it matters most |
| **all, unless the peer shows that another node knows more** | it can repeat a page after three failures at once: see PAGE10 |

The peer shows it in two ways. A page that was there, and is gone though the peer has not restarted, was resolved by another node. And a heartbeat that is over 5 s newer than this node's last reading means that another node has read since, and has posted what was due.

## Telling a restart of Alertmanager

The heartbeat's start changes at a restart, but also after a minute of blindness. Rules on the heartbeat alone still missed a restart after a long absence, if a blind node got there first. `/api/v2/status` has the start time. It is asked only when a page has vanished and the heartbeat has changed, since at a slow peer each request delays a page.

## What a page still waits for

| for | at most |
| --- | --- |
| a ledger that has just failed | one call, 2 s. It is not asked again until the tracker has read it |
| a ledger that is slow | 2 s for each of about five calls |
| labels | 1.5 s; 3 s at a node that has just started |
| gNMI's first verdict | 3 s |
| other pages | those that are new go first, in posts of 512 KB |

A second thread for new pages, which would never touch the ledger, was not built. Its post could land after the first thread's all-clear, and open the page again.
Posts of under 64 KB would have suited the relay as it was, but a thousand pages would then take 25 requests at a peer that may need 5 s for each.
