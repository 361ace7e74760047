# The promises at 12,000 switches, checked from outside

The audit `larkfield` **fails**: on time, on how much reads `healthy`, and in one run with a **false page** ([OFF1](bugs/OFF1.md)), whose likely cause is mended.
Api nodes that fall behind their readers can stay behind ([FEED1](bugs/FEED1.md)). No node crashed, and nothing that was read again had changed.
The upgrade from `ebbdb235` works with alerts open.

## The runs

**The question.** Do [the promises](../docs/promises.md) hold for outside clients at full size while nodes fail? That takes 32 idle cores. [promise-check.md](promise-check.md) has the smaller runs.

`python -m hopsight_lab.audit larkfield --seed N` ran on one virtual machine with 32 EPYC cores and 64 GB, clients included. In 150 s, nodes fail 46 times. Each run is listed, and none was repeated.
The checker had written none of the system before the first run. Afterwards it changed which readers of the feed count as keeping up, and wrote the fix for OFF1.

| promises | `23bebafe`, seed 85810 | `20a21220`, seed 85811 |
| --- | --- | --- |
| probes a second; those that waited for the lab | 36.1 million; 5.2% | 35.8 million; 7.3%; up to 17% of the CPU stolen |
| P14, P17, P20 no false page | held: 0 of 57 | **broken:** 1 of 55 ([OFF1](bugs/OFF1.md)) |
| P1, P15, P16 true evidence | **broken:** 1 of 269 listed probes | **broken:** that page's 3, of 321 |
| P5, P19 alerted in 10 s | **broken:** 53 of 55; p50 3.6 s, worst 21.2 s | **broken:** 50 of 53; p50 4.2 s; a host's port never |
| P5 one failed node blinds nothing | **broken:** 3 of 189 readings | **broken:** 19 of 119 |
| P1, P18 true details | held: 57 | held: 54 |
| P48 intervals, on firing and once settled | held: 44 of 45, both times | held: 39 of 42, 39 of 41 |
| P1, P21 resolved in 60 s | held: 47 | held: 48 |
| P28 median healthy; half of them after a gap | **broken:** 58%; 9.6 s | **broken:** 46%; 11.6 s |
| P29 notices | **broken:** 1 false of 1,929 | **broken:** none false of 1,970; 1 missing, 2 late |
| P2, P3, P8 read again after everything was killed | held: 2.7 million outcomes, 186 events, 62 acknowledgements | events held: 193, and 59 acknowledgements. Outcomes **broken** by the check: the second reading did not reach the end |
| P6 one outcome, sampled | held: 2.6 million, at 5 readers | **broken:** 1.3 of 2.5 million unread at the end |
| P6, P10 one outcome, unsampled | **broken** by the check: the reader had read 3,699 of 5,531 million when the run ended. None overlapped | **broken:** 1,719 million read. None overlapped |
| P5, P7 outcomes in time | **broken:** 13% late; p50 2.9 s, worst 23.8 s | **broken:** p50 75 s, worst 98 s ([FEED1](bugs/FEED1.md)) |
| P9 dropped probes called answered | held: 0 of the 30.6 million that were read | held: 0 of 15.0 million |
| P11 lookups | held: 260 | held: 63 |
| P22 to P24 order, racing acknowledgements, lists | held: 186 events, 154 requests, 91 lists | held: 193, 172, 65 |
| P25 to P27, P30, P47 coverage and status | held: 250 readings | held: 158 |
| P31, P34 webhooks | held: 362 events | **broken:** two webhooks were 17 and 42 events behind at the end, and 79 events were late at a third; 1 needless `HopsightBlind` |
| P35 Alertmanager; P42 the API's answers | not checked: Alertmanager lacked its templates and did not start, which the audit counts against both | P35 **broken:** 16 of 55 alerts came late; all 49 pages within 5.9 s. P42 held: 180 |
| P4 no crash; ready again | held: 7.0 s | held: 6.9 s |
| P32, P45, P49 | held | P45 **broken** by that page; the others held |
| P12, P13, P33, P36 to P41, P43, P44, P46, P50 | not checked: they belong to the audit's other runs | not checked |

The drills' own verdicts also have a maintenance that began late while nodes were away: by 4.1 s, and by 12.2 s. In the second run 14,421 outcomes count as lost in the restart. The second reading had not reached the end, so that run shows neither that they were lost nor that they were kept.

### The third run

`88889120` ran with seed 85812, while its host withheld 5 of the 32 cores. It sent 20.6 million probes a second, and 28% of them waited for the lab. **It broke 21 checks.**

- **Held:** no false alert of 54, no wrong probe of 241, and no false notice of 1,937. All 169 events and 55 acknowledgements were read again after everything was killed.
- **Late:** 25 of 55 faults, with a p50 of 9.6 s. The pager was up to 15 s behind the feed, and `HopsightBlind` paged twice with no outage. In the median reading no switch was healthy.
- **The api nodes fell behind again** ([FEED1](bugs/FEED1.md)): outcomes took 121 s at the median, and the webhooks got under a third of the events. The second reading did not reach the end, so the run does not show whether the 91,491 outcomes that it lacks were kept.
- **Not traced:** about 40,000 probes had a definite outcome and no row on the wire. They are probably from before the lab began to count, since the check tells those only by when their outcomes were read.

## What was traced

These are of the first run. Of the second, only OFF1 and FEED1 were traced.

- **Late outcomes.** Seals were written on time throughout. The readers fell behind once, from second 80 to 112, when one api node woke from a pause and the other was killed twice.
  The likely cause is that of [MIL2](bugs/MIL2.md): a page of the backlog took longer than its client waited, so it was made in vain again and again. One api node with the same clients and made-up seals caught up in 3 s, so this was not reproduced.
  Besides, a reader more than 128 batches behind queued with those that read the history. With eight probers that is only 5 s, so the limit is now 64 for each prober.
- **The unsampled reader.** A page of ranges holds ten seals of this size, and 24 come each second. From the archive, one page takes 0.11 s of CPU. The audit now reads one partition for every two probers, and so should any reader of a large fleet.
- **Blindness.** An api node is blind for 4 to 6 s after it starts, or for a moment after a pause. Each time the other node saw, but its nearest answer came 0.7 or 0.8 s away, and the check allows 0.6 s.
- **The listed probe** was dropped by the leaf after the faulty ToR, as background loss, together with its copy. The boundary that the alert gave was true: see [CELL5](bugs/CELL5.md).
- **Late pages.** A host's port that lost 0.8% took 21.2 s, while an analyzer and a store were killed; its localizer first suspected it after about 13 s. The other fault began while every node was dead ([K12](bugs/K12.md)).
- **`healthy`.** Most of the rest read `too_few_probes` or `loss_not_located`, most of all after a prober had failed. Nodes fail every 8 s, and the probers kept 82% to 100% of their pace. Once the failures were over, 98% to 99% were healthy.
- **The false notice** was `hosts_silent` for one host, for 2 s, just after an analyzer was killed. Its cause was not found ([OUT21](bugs/OUT21.md)).

## The upgrade from `ebbdb235`

A cluster of 24 switches ran the old code on real processes, with three alerts open, one of them acknowledged, and one resolved. It also had maintenance, labels and rules for probing. It was then upgraded as the changelog says, once with an analyzer first and once with the probers first.

Both times the alerts, maintenance, labels, rules, topology, traces and old cursors read the same afterwards. Of 238,545 and 277,071 sampled outcomes none was repeated or changed, the webhook missed nothing, and every page closed.
A fault that began between two steps was paged in about a second.

**One needless page.** In the first run, as an analyzer was stopped, a link's alert grew to its whole switch for a second and paged again. The machine was overloaded. It did not come again in the second run, or in twelve simulations ([UPG1](bugs/UPG1.md)).

## `labels import`

Twenty odd files and ten races, or kills of the client, the api nodes and the stores, never left half an import. A file whose last row is cut off before its comma removes that host's label, and the command says so.
