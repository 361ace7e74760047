# What a localizer remembers

Five facts about each switch cannot be measured once it has stopped, so the ledger keeps them in one versioned record, by name.
Every localizer reads that record whenever it starts afresh, and the one in charge writes it when it changes.
A page that is held for maintenance is not stored: with those facts its fault is proved again, by new probes.

## The problem

A dead ToR and a ToR without a mirror both send no copies. A ToR that eats its rack's traffic and a rack without a route both get no probes.
What tells them apart is the past. Three fields of the coverage view passed some of it on, each by another way, and the rest lived only in a process.
So pages were lost for good after a restart ([N946](bugs/N946.md)), a new topology ([B-F2](bugs/B-F2.md)) or a restore ([N911](bugs/N911.md)).

| fact | the page that needs it | it ends when |
| --- | --- | --- |
| `mirrored` | any dead switch | probes pass the switch without copies, or it has another address |
| `reached` | a ToR that eats all for its hosts | the rack's hosts have other addresses |
| `off` | a dead switch beside one that is off | a probe passes the switch, or it is proved dead |
| `forwarded` | a ToR that copies all and drops it | its loopbacks stop without its hosts' replies, or the other way round |
| `dead` | a dead spine that no loopback visits | a probe passes it |

No fact ends because probes stop coming.

## Options

| option | why not |
| --- | --- |
| More fields in the view | A restore deletes the view. A standby got it only on taking over. And names for 12,000 switches would be written twice a second |
| Store the held page, and send it when the maintenance ends | The fault may have been mended during the restart, which is what maintenance is for. And it does nothing for a fault that begins in the gap |
| One key for each switch | 12,000 writes at the first start, and etcd takes 128 in a transaction |
| **One record beside the view, in the view's transaction** | chosen: it needs no fence of its own, and an unchanged record is written only every 5 s |

Those were reasoned, and only the last was built.

## After a restore

A backup may be days old. `mirrored` and `reached` speak of the past, so they are kept. The other three speak of the present, and are dropped.
A localizer that kept running trusts what it saw itself more than the backup.
An earlier try at this was undone, for fear of paging a switch that had since been switched off beside a dead twin. Such a page now says that either may be the dead one.

## Upgrading

A ledger without the record has its last view read instead. That gives `mirrored` and `off`; and a ToR that was healthy had been reached.
