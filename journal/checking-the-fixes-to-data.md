# Checking the fixes to data

Someone who wrote none of them tried to break the fixes of KEEP3, U9, U10, RUN8, ETCD1, U11, ROLL2 and BRP11.
The upgrade from `ebbdb235`, restores of our own stores, and two clusters on one archive held.
Restores of an outside etcd and all-clears at clustered Alertmanagers did not. Those faults are mended, and so since is [REST1](bugs/REST1.md).

## On real processes

Each cluster had 16 switches, two api nodes, real Alertmanagers and a webhook. A client followed both feeds throughout. Each was run once, on four busy cores, so no time was judged.

| promise | what was done | result |
| --- | --- | --- |
| the upgrade keeps what was stored | as the changelog says, with our stores and with an outside etcd; one alert resolved, one acknowledged, two open; maintenance and labels | every event, maintenance, label and rule read the same, old cursors and traces worked, and no page or webhook message was ended or repeated |
| `query` counts each outcome once | after that upgrade, with our stores | 1,170,059, as the reader had |
| so it does after a restore | the backup from before the upgrade, twice, for both kinds of etcd | no ID twice in 3.8 million. It had 2 to 4% fewer than the reader, which fits what had not been archived at each stop |
| it does with the api nodes' folders lost too | the second of those restores | **it left out 2.2 million of the reader's 3.2, and said nothing.** It now warns, and `adopt-archive` brings them back |
| readers and webhooks are told | all four restores | held |
| a mended alert does not page again | the same | held with our stores. **Not with an outside etcd:** [REST1](bugs/REST1.md) |
| two clusters on one archive | started together; api nodes paused, restarted, and one without its folder | each `query` had just its own reader's outcomes: 684,313 and 332,409 |
| a role for `hopsight/` is enough | a whole cluster on an etcd with another's key, which was restarted | paging, labels, probing, `topology apply` and archiving held. **`backup-ledger` cannot work,** since etcd gives snapshots only to `root`. The manual and the error now say so |
| one page and one all-clear | three clustered peers; api nodes restarted just after each end | held. With two peers, **`HopsightLostWrites` came again** |
| commands need no change for `as_of` | `ack`, `labels set` and `remove`, `probing exclude`, `pause` and `resume`, `maintenance end`, `topology apply` | held |

## Found by reading, and shown by a test

- Pages were cleared or repeated if the backup had no recent mark, and a late `note-restore` made readers skip events: [REST2](bugs/REST2.md).
- A page came again if an api node started with it over and another open: [BRP11](bugs/BRP11.md). The first two tries of that test passed, probably since the page was still owed and so kept for a step.
- The test of `HopsightLostWrites` passed alone after the first fix, and failed after other tests at idle priority. A node asked for the peer's turn only once, perhaps before its cluster had formed. It now asks at each renewal, and the test passed in that order. Renewals that reach the peers seconds apart can still bring a repeat.
- A new api node that restarted within a second began a second generation. That may be why a webhook's test once got a message that it did not expect; four more runs did not repeat it.

## Drills

| run | result |
| --- | --- |
| `store-failures` and `crashes`, before these changes | passed, also by a second checker |
| the audit's `restores`, seed 80889 | no check broken. The checkout was updated during it, so its last restart ran newer code |
| `rolling-upgrade` from `ebbdb235` | **failed** for one traceback: the old api node refused the new one's record of a file. The changelog says to stop them all, and the drill does not. All five promises held |
| the same, with both api nodes restarted together, at a load of 80 | no traceback. **It failed** for one alert that was open 60 s after its fault; the cause was not sought |
| the audit's `singles`, seed 562493, on four cores at a load of 110 | **8 checks broken.** Nothing was lost or false, and all 48 faults were alerted. Outcomes, one alert, one all-clear and some pages were late, and it was blind at times. A webhook got all 163 events, but two after other switches' later ones. It needs a run on a quiet machine |

## Not tried

Expired certificates (CERT1), ROLL2 and the compaction of a shared etcd (U11) were only read, beside their own tests. The drill `routine` was not run. The manual's `curl` example exited 0, but on a switch that was not in maintenance. No archive was on S3, and no outside etcd had several members.
