# Probes on flows whose path is known

They were not taken. Aiming probes by flows that had been traced gained about a point, and removed no special case.
It was tried on [the small decider](small-decider.md), in a branch that is kept outside this repository.

**It works as a mechanism, gains about a point at most, and does not bring 98% near.** On held seeds `production` went from 92.7% to 93.9% in time,
and `real-gear` from 89.1% to 88.2%. Both changes may be chance. It named no sound switch in 78 runs; the base did in one.

## The design

- **Known flows.** Each census flow that is traced out and back is kept: 8 for each NIC, listed at every link that it crosses.
  A trial draws flows over the link in question. Its twins are flows that meet the same neighbour by a sibling.
- **Trust is earned by each switch.** A lost probe's next hop is filled in only if ten known flows have left that switch as before, one of them lately,
  and none has strayed. One stray withdraws that. A flow that dies whole counts once, since it may be in a black hole.
- **Where IP-in-IP is policed,** probes to hosts try what they can, and each scarce loopback is read for all three switches at which it turns.
- **A rack under a fault** is watched by unmarked known flows that go round that fault.
- **Shut or dead:** flows known to cross a link are sent again, and either move or die.
- Besides: trials are ranked by a test that falls faster, and the likeliest gap chooses the length of runs.

## Held seeds

From 72200000, frozen at fd57a32f, with no run left out. Each cell is base (2a57ba4d) / this. Host ports are not among the due faults.

| campaign (runs, due) | in time % | late | never | sound named | p50 s | thousand copies a second |
| --- | --- | --- | --- | --- | --- | --- |
| `production` (32, 560) | 92.7 / **93.9** | 14 / 11 | 27 / 23 | 0 / 0 | 1.87 / 1.93 | 626 / 703 |
| `real-gear` (16, 211) | 89.1 / **88.2** | 0 / 0 | 23 / 25 | 0 / 0 | 1.55 / 1.49 | 1162 / 1229 |
| `innocent` (12, 0) | | | | **1** / 0 | | 316 / 351 |
| `beside-loud` (12, 12) | 100 / 100 | 0 / 0 | 0 / 0 | 0 / 0 | 1.06 / 0.68 | 725 / 785 |
| `loud` (6, 30) | 100 / 100 | 0 / 0 | 0 / 0 | 0 / 0 | 0.73 / 0.69 | 529 / 587 |

- Resampling the runs (90%): -0.2 to +2.6 points in `production`, and -2.1 to 0 in `real-gear`.
- Runs with any false statement: 14 / 11. Mine are 5 false notices, 5 alerts with a wrong or missing link, and 1 fault that read healthy. None was traced.
- Runs in which undisturbed switches did not read healthy: 21 / 25.
- `production:8200014` and `beside-loud:8200008` page falsely **neither here nor at the base,** so replaying them proves nothing. The first has 8 / 4 misses.

## What each idea gains

Misses, with one idea switched off at a time.

| set (due) | base | without known flows | without the handling of policed IP-in-IP | all |
| --- | --- | --- | --- | --- |
| held `production` (560) | 41 | 38 | 35 | 34 |
| held `real-gear` (211) | 23 | 25 | | 25 |
| 44 more `real-gear` runs in which a tier ends no IP-in-IP (226) | 82 | 74 | | 71 |
| of those: ToRs end none, and switches hash (86) | 21 | 14 | | **11** |
| of those: ToRs end none, and some or all spray (57) | 24 | 24 | | 24 |
| of those: only leaves end none (83) | 37 | 36 | | 36 |

The 44 are fresh seeds from 72300000, cut to their first wave and run after the freeze.
So known flows alone gain 0.7 points in `production` (-0.5 to +1.9). Their clear use is narrow: outages on the way up, where no loopback goes.
The other ideas were not measured alone.

## The misses that remain

Each is in the first row that fits its setting. About forty development misses and four held ones were traced; the causes are from those.

| setting (due) | base / this | cause | a limit of information? |
| --- | --- | --- | --- |
| `production`: the ToR's own rack is stalled (24) | 10 / 10 | few replies come in time; before a silent host a lost probe looks like lost copies | partly: with ERSPAN I, or when runs die whole |
| mirror policed at 20,000 or less (152) | 18 / 13 | a page needs 11 to 15 marked losses, and 50 to 90 trials share the copies | no |
| ToRs end 6,000 loopbacks or less (36) | 6 / 4 | large packets upwards and east-west need those tokens | close to one for short outages |
| the rest of `production` (348) | 7 / 7 | a chip whose only link probes go round; policed hosts; the rest not traced | mostly not |
| `real-gear`: leaves end no IP-in-IP (42) | 19 / 20 | a loopback is pinned at every hop, so it cannot reach the ToRs, which would turn it | **no** |
| no IP-in-IP at ToRs (29) | 3 / 3 | black holes on the way up, or that eat their copy: such a flow can never be traced | **yes** |
| the rest of `real-gear` (140) | 1 / 2 | a ToR that drops everything upwards; and a bug of mine | no |

My bug hid a ToR's damage before silent hosts. It is mended in 1c91d479, after the freeze; the table still counts it.

## Wrong guesses, and what failed

- **Policed IP-in-IP was not the main cause.** It comes in the same runs as policed mirrors and stalled racks, and those are.
- **Many runs that lack loopbacks also spray** (87 of those 226 faults), and there no flow is known.
- **A known flow cannot find a black hole,** and its passes hid them at first. New flows are still needed.
- **Replies are marked all the way,** so marked known flows cost more copies than loopbacks do.
- **Unmarked arms in the verdict were not built.** By my estimate they shorten only the test of severity, as the journal found.
- **No special case was deleted.** Spraying needs them all, so this is a second mechanism beside the first.
- **Development flattered it:** hard cases that I had tuned on fell from 35 misses to 25 in `real-gear`, and the held seeds show no such gain.
- **Two more false pages came in 74 whole development runs,** both through rules that the base has too. Both are mended:
  - A late reply made a shut link seem crossed, so a leaf that was switched off was paged.
  - A ToR was paged for a leaf's outages, because its twin rack had no link to that leaf.

## Size and cost

The decider grew from 6,146 lines to 6,818, and the feed by 56. There are 69 lines of new scenario tests.
Of 130 tests for this decider, 128 pass and one is a known failure. **One fails:** an alert's direction is not told within 5 s.
Over eight seeds that happens in 3, against 1 at the base. The rest of the suite and the drills on real processes were not run.

At 12,406 switches, over made-up fates, the localizers take 1.80 cores against 1.69, and both page 27 of 27 faults. That is one run.
By arithmetic the flows take 832 bytes a NIC, so 166 MB over all cells, and 140 bytes a port. Their feed is 22 MB a second; it could be sampled.

## Not handled

- A flow goes only to the cell that owns its NIC. **In a fleet of several cells, spines and borders have no known flows.**
- Spraying switches. Bundles, bonded servers and a change of a rack's prober are untested.
- `whisper` and `failures` were not run.

## Verdict

**This will not reach 98% with no false page this round.** Outside the three hard settings, `production` is there already: 341 of 348, as was the base.
The rest needs three things that are not pinning by hash:

1. Loopbacks that skip a leaf. That setting has 20 of the 25 misses in `real-gear`, though spraying would keep some.
2. Far fewer marked losses for a page where mirrors are policed.
3. Evidence at a stalled rack that needs no prompt reply.

No false page in 78 runs bounds the rate only at 1 run in 26, and new causes were still turning up in the last hour.
Take the two mends for false pages whatever else is decided. Known flows are worth their lines only for a fleet that hashes and has no IP-in-IP.
