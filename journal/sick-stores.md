# A full or slow disk under the stores

A store whose disk is full leaves the quorum, and probing stops only if two are short of room.
Nothing that must keep pace with the probes waits for one commit after another any longer.
Blindness that comes and goes pages, and each page names the sick disks.

## A full disk

One short disk of three set the flag that stops all probing, though killing that store did no harm.

| option | result |
| --- | --- |
| leave at `min_free_mb` | not built: a store with 200 MB free still serves well, and once it has left, one more failure stops the ledger |
| let etcd exit by itself | not built: each try to rejoin makes the others change their leader, and deletes the old copy |
| **leave under one log file's room; rejoin only with room for the ledger and 250 MB** | a dead ToR was paged after 0.8 s beside a full store. Before, it was not paged |

## Slow disks

With 100 ms added to each fsync by `strace`, a commit takes about 0.45 s: it waits for the fsync in progress, then the leader's and a follower's, and at times the database's. At 16 switches, one run each:

| | readings that were blind | healthy switches in the others | 0.1% loss paged after |
| --- | --- | --- | --- |
| before | 75 of 75 | | 5.2 s |
| a look at the views in one commit, not three; seals, views and readings share their commits | 1 of 21 | 4 to 16 | 7.3 s |
| and batches from a reserve | 0 of 21 | 16 | 3.7 s |

**A wrong guess:** that the API's reads were the whole trouble. They only hid the probers', which need 3.1 commits a second, one after another.
Follow-up batches were already committed empty and ahead of need. Once three commits in a row have taken over 0.12 s, baseline batches are too, several in a commit. The deadline of 2.2 s from asking is unchanged, and so is the time that a pause takes.

| option | result |
| --- | --- |
| views go from the localizers straight to the api nodes | not built: it needs a new port on each api node, and a second way to fence an old owner. A view is also shown only with the alerts before it, and those are in the ledger |
| reads without a commit | not built: a view is dated by the revisions that reads have seen, and a stale read would make it seem younger |
| several of a prober's commits in flight | not built: the fence takes them only in order |

A view takes three commits and three waits of half a second to be shown, and has 3 s. So sight ends at about half a second for a commit. This was not measured on a large fleet, whose analyzers have only four seals in flight each.

## Blindness that comes and goes

A moment of sight sent a heartbeat, and so started the 12 s afresh. After three lapses within 30 s that add up to 8 s, a node now sends none, and does not resolve the page, until it has seen for 8 s.
Asking every sight to last before it counts would have been simpler, but would delay the all-clear after each plain outage.
