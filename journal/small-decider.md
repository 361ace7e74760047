# The decider by experiments, ported to `ebbdb235`

It was not taken, although this trial advised that: [later runs at full size](rebuild-the-decider.md) went against it.
Its branch is kept outside this repository. "Today's" is the decider of `ebbdb235`.

Branch `port`, commit e294f998; the code was frozen at 2102a56e. To switch it on, set `probing.experiments: true` on
every node and run `hopsight compile --experiments`. In the lab, give `--experiments` to `drill`, `simulate` or `pytest`,
or sweep `CAMPAIGN/experiments`. The lab gained only that switch. With it off, three seeds gave the same results as main does.

## Verdict: (A), replace today's decider, with a stop rule

It pages as many faults in time as today's, with 57% of the copies and half the code. **It has not been shown to say
fewer false things**, and the structure did not make them impossible. Choose it for its size and cost.

- I put parity at about 1,900 lines and 41 engineer-hours, of the 45 on offer. I give it 60% to fit.
- Stop rule: after 30 of those hours, run 400 fresh seeds and the 12,000-switch drill. Delete today's only if no `innocent` run
  pages, false pages are no more than today's, and the drill passes. Otherwise take the new one out again.
- The risk is a repeat: the localizer would be 10,400 lines, just what today's was before two rounds of mending.
- Not (B), the gate. The two never paged falsely on the same seed, so a gate might have stopped all those pages. But it also adds
  their misses: 90.9% of faults were paged in time by both, against today's 93%. It would be 28,500 lines, and two deciders would share
  the same policed mirrors. I did not build it.

## Held seeds

From 72400000, run once, none left out. Each cell is today's / this one's.

| campaign | runs | faults due | paged in time, % | runs with anything false | with a false page | copies a second, thousands |
|---|---|---|---|---|---|---|
| production | 24 | 378 | 92.1 / 94.7 | 6 / 3 | 1 / 0 | 1,049 / 555 |
| real-gear | 12 | 198 | 91.4 / 91.9 | 1 / 0 | 1 / 0 | 1,619 / 1,013 |
| innocent | 8 | 0 | | 0 / **2** | 0 / **1** | 1,081 / 491 |
| beside-loud | 8 | 8 | 100 / 100 | 0 / 0 | 0 / 0 | 1,508 / 924 |
| loud | 4 | 33 | 97.0 / 100 | 1 / 0 | 0 / 0 | 960 / 552 |
| bundles | 3 | 11 | 100 / 90.9 | 0 / 0 | 0 / 0 | 1,478 / 1,158 |
| bonds | 3 | 8 | 100 / 100 | 0 / 0 | 0 / 0 | 998 / 735 |
| cells | 3 | 43 | 97.7 / 95.3 | 1 / 2 | 1 / 0 | 1,994 / 874 |
| failures | 3 | 13 / 12 | 100 / 100 | 0 / 0 | 0 / 0 | 377 / 75 |
| **all** | 68 | 692 / 691 | **92.9 / 94.4** | **9 / 7** | **3 / 1** | **1,231 / 699** |

- Only the cost differs beyond chance. Only today's was in time for 15 faults, and only this one for 24 (p = 0.2).
- It is slower: the median page in `production` takes 1.65 s, against 1.12 s. The simulations took 62% of the CPU.
- Too many sound switches were not called healthy in 29 runs, against 24. Two of its runs were too vague, against none.
- Its false pages (`innocent:72400003`) named two sound spines. Its own probes went into a plane whose only link to the
  rack was shut, where routing sends nothing. **An experiment can make the loss that it then finds.** Not mended.
- Its other false runs: three with a notice that had no cause, two with storms of updates, one with wrong evidence.

**Real processes,** `tenth-production`, once, on 7 cores: the judge says **FAIL**, on 1 check of 30. Two alerts were still
open 60 s after their faults. It paged 60 of 60 in time (median 2.3 s, worst 6.7 s), none falsely, on 3.7 cores, with 5.4%
of readings `partial`. The README gives today's 1.6 s, 3.9 s and 1.1%. Nothing was run at 12,000 switches.

## Today's fixed simulation tests

The suite takes 7 core-hours, so I sampled. Of 896 ordinary tests, the 756 that take under 40 s were split at random
into thirds. I mended by one third, and ran another only after the freeze. I left out the 98 tests of campaigns and
of same packets.

| tests | as ported | at the freeze |
|---|---|---|
| a random third | 177 of 252 (70%) | **209 of 252 (83%)**, the untouched third |
| a tenth of the 140 slow ones | | 10 of 14 |
| today's known failures, 72 of the 75 | **22 pass** | 24 pass |
| this decider's own | | 40 of 41 |

So about 170 of the 896 fail. Both figures have a bias: today's was mended until it passed the ordinary tests, and the
known failures are seeds on which it was unlucky. The 24 are BRS2, CORE1, FAB12, FALS3, FALS4, K9, K15, L13, LIFE2,
LOUD16, N26, N116, N325, N429, N480, NET6, NOT4, OUT20, OUT22, OUT24, REG2, REG4, SRCH3 and TRU20.

## Parity list

The counts are of the 43 failures in the untouched third. Lines and hours are my guesses, for the whole suite.

| capability | failing tests | lines | hours |
|---|---|---|---|
| No page for sound gear: dead ends, deep queues, unlisted switches | 2: `full_queues`, `unlisted_switch`; the held seed | 200 | 5 |
| Dead, off or nearly dead, above all without IP-in-IP | 10: `heavy_loss_on_links` 2, `last_tor_of_a_pod` 2, `dead_or_shut`, `dead_twins`, `nearly_dead`, `no_ip_in_ip`, `total_loss`, `unplaced_loss` | 300 | 6 |
| Several faults at a switch; link, chip or whole | 7: `several_links` 4, `two_faults`, `two_causes_or_one`, `hidden_faults` | 250 | 5 |
| Alerts whose arm cannot be sent, or that never end | 7: `unmet_faults` 4, `retests` 2, `unplaced_loss`; the drill | 150 | 3 |
| Bundles, member by member | 4: `bundles` 3, `fabric_files` | 350 | 5 |
| Bonds; probers in racks | 4: `bonded_pairs` 2, `bonds`, `fabric_files` | 150 | 3 |
| Stalled hosts, a lone prober, lost copies | 5: `stalled_hosts` 2, `own_drops`, `stutters`, `unheard_losses` | 200 | 4 |
| Loss of full-sized packets only | 6 of `full_size_packets`, in the other thirds | 150 | 2 |
| Notices, `healthy`, too many updates | 3: `directions`; the campaigns | 150 | 3 |
| Deleting today's, docs, the large drill | 1: `changing_topology` reads today's insides | | 5 |

At least four of the 43 name a sound switch. Two gaps matter most to a user. **A switch with a bundle never reads
healthy**: I chose that, as it read healthy falsely. And slight loss of only full-sized packets still reads healthy.

## What would be deleted

About 18,200 lines in 124 files of the localizer: nearly all of `inference/` (6,047), `evidence/` (4,765) and `search/`
(3,626), most of `coverage/` (1,764), and `alerting`, `cell`, `events`, `far_ends`, `localizer`, `parts`, `recount`,
`sharing`, `true_paths` and `watch` (1,997). Left are 7,133 lines of experiments and 3,300 that both share: **10,400 lines
against 21,250**, or 12,300 at parity. Elsewhere 1,350 lines go (evidence, runs, tallies, boosts, shadows, repeats) and
1,700 came. Most of the 859 tests in `tests/localizer` feed today's decider by hand, and would go too. I did not run them
against this one, and the hours do not cover rewriting them.

## What was done, and what failed

It shares main's alert writer, growth, naming, leadership, known parts and notices' table. Known flows are merged up to
d5d3905d. Their last two commits came after the freeze, and one mends a false page: take them first.

These rules were added. A link is told as "link or switch" until other links were spared at the same moments, and a
second like link waits for the same. A whole switch needs loss on three links, or on all that were probed. An all-clear
needs probes at the same place, in the same class and as large. Those are not the very same flows, so that rule is only
partly met.

- Fresh development seeds kept giving new false statements, to the last batch. Several of my mends were case by case.
- Two false pages on bundles came from my own additions. Nine tests that passed as ported broke on the way, and I mended
  only some.
- Two tries at full-sized packets left most of their tests failing, and the second was taken out.
- Not ported: standing down a lossy prober, containing an error in one trial, and detours.
- Lint and types pass. Of the unit tests I ran only those that this branch adds or changes.
