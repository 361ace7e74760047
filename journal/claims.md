# What an alert may claim

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

All figures are from the simulator's campaigns, whose small fabrics have faults on neighbours far more often than a fleet.

## False alerts

500 `mixed` scenarios at `b8887aa` raised false alerts in 8. Later runs found more. Most had one cause in
common: clean crossings were counted for a switch where its drops could not have been.

| named | cause | cure |
| --- | --- | --- |
| every neighbour of a switch that lost 9 packets in 10 | a fault further on could explain all the lost probes, and was charged only with the few survivors | lost probes count as crossings wherever they may have got unseen |
| a spine between two bad leaves, beside a loud fault | the loud one drowned the leaves' drops, while their crossings still counted as clean | a place where drops are drowned counts no crossings |
| a leaf above a bad ToR | naming the other leaf took away the ToR's clues, and left their crossings | closed clues stay, at a rate at which they can accuse nobody; [later](huddles.md), the crossings go too |
| a leaf beside a flapping spine; a ToR under a bad link | a burst that is looked at late was taken for a fresh one | its clean crossings are dated by when they were sent; the loss must show again beside the cross-checks |
| a ToR under a flapping leaf | faults are fitted one by one, and the leaf's was fitted badly | no switch is named while a neighbour that fits all its clues is in the explanation too |
| five ToRs under a leaf's black hole | their leads took every turn, so the tours that would show the leaf were never marked | dead tours have turns of their own, and dead ends at three siblings accuse none |
| a leaf with two bad links | with hundreds of drops two theories together fit better than one, and the link's far end paid its penalty twice | a link's ends are also compared one theory each |
| a spine, and a ToR, as a border died | the probes that it dropped were the burst's last, whose copies were mostly still on the way | beside a flood of loss further on, a clue must be a fifth of it, or all of it if the flood is bunched |
| a spine above two bad leaves, in a fabric of two pods | the rival explanation picked one spine first, and still paid for it when the leaves had taken all its clues | a fault that later picks take over half of is also left out, and the better explanation counts |

We first took that last one for bad luck: two bad spines do fit two bad leaves. But then the margin should have been near 0,
and it was 9.8. The rival scored 75.1 with an idle fault in it, and 87.9 without; the two spines scored 84.9.

Not mended, the other way round (`quiet`, seen once): with two spines in a plane, one chip of each fitted a leaf's loss
within 7 of the leaf itself, round after round, since each could choose its own onset. The leaf was never named.

One was our own doing. Keeping closed clues let an inquiry judge a switch whose rivals it had left out. Every switch
that fits all the clues must now have been weighed.

## The list of probes

The check allows one wrong probe, or a tenth. We recorded every candidate probe of 13,661 alerts, with its true fate,
and tried the rules on those:

| rule | lists that fail | with any wrong probe | probes listed |
| --- | --- | --- | --- |
| every probe that chance does not explain | 88 | 362 | 246,564 |
| only those with under 2% doubt, counting each neighbour's chance of a fault | 10 | 98 | 168,371 |
| only one for each neighbour that could have dropped it | 10 | 149 | 88,366 |
| both, made up to three with the least doubtful | 7 | 65 | 80,093 |
| **both, made up to three from different neighbours** | 5 | 75 | 80,093 |

The failures include a few false alerts, since mended. Doubt alone was our first guess, but a neighbour's fault that has
shown no sign raises none. Lists of two failed six times as often as lists of three.

That rule still failed in three ways: the neighbour's fault was moments old; one lost copy made an eaten reply look like an
eaten probe; and at 0.01% a neighbour's background drops are 2% of the clues. Now (`witnesses.py`):

- **A list is chosen by the chance that two of its probes are wrong.** A neighbour's part falls with its clean crossings. Among 240,000
  candidate probes, a neighbour had dropped 2 in 10,000 where we gave it low odds, and 1 in 8 where we gave it the highest. One
  with a recent alert had dropped some 5 in 1,000 even at low odds. Our figure for chance was several times too high.
- **If that risk is over 0.3%, the alert waits,** for at most 1 s at 0.1%, 0.2 s for loud loss and 10 s for faint. Without the
  wait (`4359bbe`), 6 lists failed in 13,309 faults; with it, 1 in 17,309. We had removed it as not worth its cost, and were wrong.
- **A ToR with no egress copies is also tried by a bounce,** whose leg is never in doubt.

What failed on the way:

- *Long lists wherever the risk seemed low.* With a neighbour failing 0.1 s later, 12 of 200 failed, against 3 before. The switch's
  share had taken in the neighbour's drops, so the neighbour looked clean. Both shares are now also tried at half, and no
  neighbour is ever quite cleared: 1 of 200.
- *Waiting 1.5 s at any rate.* A border that lost a quarter for one second in four was not named again before it stopped, and
  six of its spines were.

## Kind, link and chip

- **A link or chip** is named if the best explanation without it is worse by 5. In 120 `quiet` scenarios, wrong links fell from
  41 to about 20 and wrong chips from 11 to 2. The links that we read of the rest were in pods of two leaves with the other one
  at fault, where the far end cannot be cleared. After seven rounds the alert then names both and says `maybe_wider`. The price:
  more true links and chips go unnamed, since the alert does not wait for them (34 and 13 in 120 `mixed` scenarios, from 22 and 9).
- **A lead was chosen for being lost,** so dead leads say nothing of the share of flows that die. `loss` now needs seven of eight fresh flows
  to die too. Otherwise it is `blackhole`, which is true of both.
- **A dead switch's last copies straggle in,** and it was called `loss`. Only bursts sent since its first clue now show it alive.

## Firing again

An engineer who has acknowledged 0.1% of loss wants to hear that the switch has died. And a leaf's second bad link was never
alerted while the first was open. An open alert now fires again for a worse kind, or away from its link or chip.

- *Resolve, then fire* would have kept the old order of states, but tells every receiver that the switch is clean.
- *Any change of kind* fired twice for one fault: a spoilt checksum also looks like loss.
- *Any other link* fired twice where the first link was only all that could be seen. Hence `maybe_wider`.
- *Only a worse kind, or away from the link* hid a bad link for good, if it was named from the end whose alert was open.
  That alert had cleared the far end, so it now fires again. On a replay of the audit's case that takes 3.6 s.
- The old fault's rechecks can cross the new bad link, and so kept its loss explained. A recheck is short, and puts the chance
  of a lost copy high. It now keeps a fault alive only with a clue that the fault would leave half of the time.
- *Ten times the loss* was not built. Estimates of one fault differ by more than that, with the flows that they rest on.

### One fault told twice

Of 64 such repeats, 57 were a switch's alert and then a `maybe_wider` link of the same switch. A neighbour's fault had hidden
its other links, or its rechecks' drops. We had guessed that the first alert claimed too much, but it was the second that said
nothing new. With a ToR and one of its two leaves at 1%, it happened in 18 runs of 40, and now in none. `links.py` has most of the cure.

| was wrong | now |
| --- | --- |
| any link of a switch with an open alert fired again | only a link that is surely one, and that the first alert's probes had not all crossed |
| a link was sure if *some* link or chip of either end fitted | that very link must be needed. One that is alone on its side of a chip is `maybe_wider` |
| seven rounds, 0.4 s, sufficed for `maybe_wider` | only if the other links are hidden. If they can be tried, or either end loses elsewhere, it waits up to 5 s |
| clean bursts that crossed just before the onset cleared the other links | a link needs its lead from later rounds. Asking that of chips too cut those named from 26 of 63 to 11 of 52, so we do not |
| the census's 512 bytes cleared a chip of dropping 1,000 | there are three sizes |
| bursts cut off by a dying border, or tours spoilt after their last copy, were `loss` | the kind waits for a later burst, or for a lost reply, up to 1.5 s |
| 94% loss before the first copy measured about 10%, and then fired as a black hole | a black hole is no news beside 3% of loss |
| a dead switch was given a link | it has none |

Over `quiet`, `whisper`, `rates`, `mixed` and `loud`, on different seeds. Other changes to the localizer lie between the two rows.

| | faults | told twice | wrong link | wrong chip | wrong kind | list of the right switch fails | `quiet` p50, p99 | true links, chips named |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `7d272b6`, seeds from 1000 | 28,039 | 64 | 7 | 2 | 1 | 5 | 0.33, 2.15 s | 59%, 40% |
| `6ee7f07`, seeds from 7100 | 17,309 | 2 | 3 | 0 | 0 | 1 | 0.35, 2.35 s | 54%, 55% |

The old code's p99 was 2.59 s on seeds from 0. Not mended: both repeats, which are two of the wrong links, were a ToR's fault seen
again by ways that its first alert had not covered, and taken for a sure link. One of them flapped. The third link was `maybe_wider`, behind stalled
hosts, where 5 s brought no drop on another. The list was at 0.01%, of background drops. An earlier run had one wrong chip, whose cause still stands.

## Notices

The audit gave `last_hop_loss` to three undisturbed racks in four runs. The simulator showed two ways to that.

- **Replies dropped at a leaf with no mirror,** whose one copy from the ToR was late. Each was counted, and the many whose
  copy did come were not. Now each burst takes off twice what its loss further on should have left, and a count may go below 0.
- **Stalled hosts.** Dead flows to three NICs of a rack made a notice, and 1% of hosts are stalled at any time. Now a
  dead flow counts only if another to the same NIC is answered beside it. That pair is sent once a second NIC has had one die.

A ToR with no mirror that ate replies got no notice: its last hop began at a mirror point that shows nothing. It now begins at the
leaf, and the notice is `unobserved_loss`.

## The last two false alerts

- **Spines blamed for a dead leaf while an analyzer was lost** (the audit, seed 530917). Tours that died at the leaf had
  no copies from the spines, and once those mirrors were back only a spine fitted. A dead flow is now no clue if a switch
  known to kill flows lay further along its path.
- **A link's other end named 21 s after its fault had stopped** (`mixed`, seed 7020). A theory has a start but no end, so
  clues that had never been settled kept their gain, and one stray drop passed for the loss being seen again. An alert
  for loss now needs three drops from the last 7 s, and from two bursts. That also stops one burst, under way as a
  border died, from calling it `loss` (seed 7011).

One more, a sound leaf named for its faulty ToRs, has [its own file](huddles.md).

## A list spoilt by the background alone

In one real run on half of Larkfield, an alert for a ToR that ate its copies listed three probes, and two had been dropped by sound leaves.
Both were background drops at the same boundary in the same round, of 89 that all leaves had among marked probes in that minute. Nothing tells such a probe
from the ToR's nine. By our estimate it befalls one such alert in 10,000 or fewer, and we changed nothing.
