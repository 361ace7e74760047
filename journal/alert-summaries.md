# An api node starts from a summary of the alert feed

For every 500 alert events the ledger keeps where the open alerts' events are, and an index by switch and by probe.
A node reads the newest summary, those events and the rest of the feed, once for all its callers.
A switch's past alerts are read when somebody asks.

**The problem** is [B-F1](bugs/B-F1.md): each start replayed the feed, once for each waiting caller.

| option | why not, or why |
| --- | --- |
| one shared replay | it still grows with every month |
| read each switch's last event | an open alert's earlier events and their positions cannot be found from it |
| store the whole state | eleven alerts for each of 12,000 switches are 400,000 events |
| open alerts first, the rest in the background | switches' pages would be wrong or wait meanwhile, and the replay competes with pages |
| **a summary for each 500 events** | it follows from the feed alone, so any node may write it, a restore needs no care, and a webhook that is behind can start from any point |

Only the last was built. Seconds from the start of an api node until it answers `/alerts`, with 108,000 old events, run alternately on three shared cores:

| before | now | the first start on a ledger without summaries |
| --- | --- | --- |
| 21.5, 22.8, 22.0 | 1.2, 1.6, 1.6 | 13.8 |

Together with [api nodes that no longer restart for a new topology](stored-topologies.md), 5% loss that began in a change of topology was paged after 4.3 s with no old events,
4.3 and 4.3 s with 36,000, and 6.8 and 4.6 s with 108,000. Before, the last two took 16 to 34 s, and 50 s or more.

**What went wrong on the way.**

- A feed's very first event took four reads in place of one. A test that stops the stores just after it then found that no node remembered the alert.
- An alert that ended just before a summary was not in memory, so Alertmanager was not reminded of its end. A start now reads one page more if that was filled in the last hour.

**What still grows.** The first request about a switch's past reads every index: one small record for each 500 events.
