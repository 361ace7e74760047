# Loss behind stalled hosts

> This describes a method that has been replaced: see [probing-in-runs.md](probing-in-runs.md) and [deciding.md](deciding.md).

**The problem.** Tours cannot reach a ToR's host ports, so loss there shows only in probes to hosts. While those hosts
are stalled, scouts say nothing. All 14 misses in 2,945 faults of `campaign quiet --runs 190` were of this kind. One
fault in sixty is too few to work with, so `campaign stalled` draws only these. It missed 118 of 360.

We had thought that this was a matter of ERSPAN I. It was not: 40 of the 137 faults on the way *up* were missed too,
with every type. A burst was summed up once, after 1.7 s, when a host that answers in 0.5 to 12 s has sent a tenth of
its replies. The other nine tenths crossed the fault unseen.

## Options

| option | what it would take |
| --- | --- |
| More probes | five to twenty times the marked probes, at hosts that are overloaded already. Worked out, not built |
| One look, later | the first evidence comes after 6 s, and a cross-check after 12. Not built |
| **Several looks at the same burst** | no more probes; its traces are kept for 7 s |
| Compare rates of lost copies | finds the fault, but cannot say which probes it dropped: see below. Not built |

A burst to a starved rack is now looked at after 0.25, 1.7, 4 and 6.2 s (`prober/looks.py`). Each look tells only of
the replies that are new. A probe that vanished on the way out is weighed once, at the first look at which lost copies
would seldom explain it (`localizer/silence.py`): at once if the ToR numbers its copies, and otherwise when enough late
replies have vouched for the others.

| `campaign stalled`, missed | before, 120 seeds | after, 200 seeds from 0 | median time, before and after |
| --- | --- | --- | --- |
| up | 40 of 137 | 2 of 218 | 4.8 to 6.0 s; 2.6 to 3.0 s |
| down, ERSPAN II or III | 5 of 141 | 0 of 240 | 2.5 s; 1.2 to 1.3 s |
| down, ERSPAN I | 73 of 82 | 84 of 142 | |

Three smaller causes:

- Hosts that were slow by only 50 ms answered most probes in time, so their rack counted as watched. But a NIC with a
  slow reply raises no lead. Its probes no longer count, and such a rack gets the marked bursts. So does one whose
  hosts drop without any delay.
- With no egress copy and no reply at all, the burst was taken for a dead flow, and the ToR's mirror for unproven, though
  its numbers showed both the mirror and the drops. That was 10 of 140 misses with eaten copies.
- A mirror cannot have lost more copies than are missing from the whole burst. That bound needs no reply.

## What cannot be alerted

With ERSPAN I, a probe that the ToR dropped on its way to the host lacks one copy, or two, and has no reply. So does a
probe whose copies were lost and whose host has not answered. Nothing else is known of either. If copies are lost at a
rate *p*, and a share *u* of the probes is never answered in time, the second kind comes at *p u*, or *p² u*.

At *p* = 1% and *u* = 20% that is twice a 0.1% fault. By arithmetic, some 200,000 marked probes would show that the rate has risen. But
two of every three probes that the alert listed would be ones that the host dropped, which promises 2 and 3 forbid.
Nine in ten are true only if *p u* is under a ninth of the loss. Of the 142 such faults above:

| look-alikes at the last look | faults | missed |
| --- | --- | --- |
| up to 0.005% | 59 | 3 |
| up to 0.011% | 10 | 8 |
| more | 73 | 73 |

This is no proof that the fault cannot be *detected*, and the two scenarios do not look the same. So the campaigns still
draw these faults and count them as misses. `benchmarks/accuracy.py` gives them a line of their own. In four runs of
about 3,000 faults they were 3, 1, 1 and 3, so 99.9% holds on some seeds and not on others.

The ToR is `partial` meanwhile and its rack gets the notice: so it was for all 146 misses of `campaign stalled --seed 110000 --runs 400`.

## The faults near that line

`campaign stalled --seed 100000 --runs 400` missed 30 of the 1,075 faults that do have witnesses. All were ERSPAN I with
eaten copies, and in most the look-alikes came at 0.005% to 0.01%.

| step | missed of 1,075 |
| --- | --- |
| as it was | 30 |
| a clue is filed sooner, and later looks correct it | 30 |
| and look-alikes are counted once, and the leaves take turns | 14 |

We had guessed that the evidence came too late, so the first step was built first, and won nothing alone. A dump of
one case showed a rate of look-alikes three times the true one. A probe that lost only its egress copy is last seen at
the ToR's ingress. It was counted there, and again among those that reached the host. `Path.spill` now takes the greater of the two.

That won faults and spoilt lists: alerts now fired on the first look, when nine probes in ten were still unanswered.
So an alert whose best probe is in doubt by over 3% waits for its first burst's last look. From seed 110000:

| | faults with witnesses | missed | lists that the wire did not bear out | p90 |
| --- | --- | --- | --- | --- |
| before | 3,648 | 104 (2.9%) | 1 | 5.6 s |
| firing at once | 3,459 | 46 (1.3%) | 4 | 5.1 s |
| **waiting** | 3,318 | 43 (1.3%) | 1 | 5.6 s |

(Each was read before its 1,500 scenarios had ended, so the counts differ.) Of the 20 that were left in 400 scenarios, 16
have witnesses only by a hair, true 90 to 93 times in 100, and 6 of those only after a look at 9 s. The rates that we measure err
on the high side, and we left them so. The other 4 had hosts that take up to 6 s, so only the first four bursts could tell,
and these happened to lose too few.

Two faults that small packets on one flow cannot meet:

- **Loss of large packets only.** Each burst now has 64 full-sized probes beside it.
- **A black hole for 1% of flows.** The census finds one dead flow, and each cross-check then tries 96 more. `mixed` 101454
  under 32 other lab seeds was in time in 30. Its rack is small, so the first dead flow takes seconds.

## What sound stalled racks cost

On `drills/bench.yaml`, in the simulator, one background drop at a stalled ToR was followed up for six seconds without a
break. The ToR numbered its copies, so every burst showed that it was clean. But each burst also had probes whose egress copy
was lost, and those made it "say nothing for or against". Only bursts with a drop were counted, which also made the loss
look heavier than it was. Numbered bursts now count (`Path.vouched_by_numbers`). Means of 24 seeds, every fault in time:

| | marked probes a second for cross-checks | copies a second |
| --- | --- | --- |
| before | 17,300 | 634,000 |
| **after** | 9,500 | 550,000 |
| and at most two orders for a lone drop | 8,400 | 540,000 |

The last is within the noise, and was not kept. The watch itself is 11,000 marked probes a second for five racks. We did not
thin it, since the slowest hosts already leave too few drops.

## On seeds never looked at

`python benchmarks/accuracy.py --seed 5000`, at 4de362d, 58 core-minutes:

| loss | in time | p50 | p99 | healthy switches named |
| --- | --- | --- | --- | --- |
| 0.1%, 10 s | 2,996 of 3,000 (99.87%) | 0.33 s | 2.12 s | 0 |
| the same, less the 3 that no probe can show | 2,996 of 2,997 | | | |
| 0.01%, 90 s | 300 of 300 | 2.75 s | 32.3 s | 0 |
| 0.02% to 100% | 208 of 208 | 0.23 s | 5.91 s | 0 |

1,000 scenarios of `innocent` and 300 of `flicker`, from seed 5000, raised no alert.

After the work on the faults near the line, at 12aecd2, `campaign quiet --runs 190` and `--seed 300000 --runs 760` together:

| | faults | missed | p50 | p99 |
| --- | --- | --- | --- | --- |
| away from stalled hosts | 15,085 | 1 | 0.35 s | 2.03 s |
| at the ports of stalled hosts | 139 | 1 | 1.14 s | 9.41 s |
| there, with no sure witness | 9 | 9 | | |

That is 99.93%, with no false alert. The default seeds draw three of the last kind (20, 152 and 176), so they reach 99.9% only if nothing else is missed.

## False alerts found on the way

**A mirror and its hosts that choke together, for part of a burst.** `campaign innocent` has each trouble start once,
and seldom within a burst. A harsher draw, now `campaign flicker`, starts them a hundred times. Its first form raised
18 false alerts in 300 scenarios on the old code, and 38 with the new looks. The calm part of a burst measured 1% of
copies lost, and the other part lost 30%, of probes that no reply vouched for.

A fault drops probes all through a burst, and a mishap only in part of it. So drops on the way to a host are a clue only
if they pass Kuiper's test for being evenly spread, at a level that costs a real fault one burst in forty. After that the
same 300 scenarios raised none, nor did 300 of `flicker`. A first try looked only at the span of the first eight drops,
and only short of the ToR: that is the 38.

**A late look at a fault that had ended** (`quiet` seed 1322). The drops were six seconds old. The ToR's fault no longer
explained anything, fresh probes cleared it, and its leaf was named. Such a clue is now dated from its burst's first
look, and faults that were known then explain it. 400 scenarios of brief faults behind stalls raised no false alert after.
