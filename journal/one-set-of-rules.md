# One set of rules, and a budget that follows the fleet's size

**Decision:** the flag for a large fleet is gone. Its size sets one number, `crowding`, which rises from 0 at 250 switches to 1 at 1,000, and the budgets follow from that (`localizer/budget.py`).
The rules of the screen and of trials hold at every size, and [shadows](shadows.md#in-every-fabric) are sent in every fabric.
That costs a small fabric about 0.3 s at the median. A few budgets are still zero or unlimited at one end, and [one rule](#what-still-goes-by-size) goes by how busy the probers are.

## The problem

A flag on 45 lines gave a fleet of over 1,000 switches other rules than the fabrics of 40 that the sweeps search. Some of those rules decided what an alert says, and when it ends.

| option | why not, or why |
| --- | --- |
| the large fleet's rules and numbers everywhere | a small fabric would ration probes that it has. An earlier sweep of that had late pages in [8 runs of 8](wider-search.md) |
| the small fabric's everywhere | at 12,000 switches those paged [201 faults of 300](suspects-at-size.md) in time |
| turn the rules on when suspects ask for more than the allowance | not built. A small fabric amid many faults does ask for more, and a large one would flip back and forth |
| derive them from the real allowance for each switch, so that `probing.budget` turns them on too | tried for three rules, and taken back: see below |
| **numbers that follow the size, with no step** | at 12,000 switches they are the old ones, and small fabrics' runs are mostly the same |

## What became of each rule

These now hold at every size.

| rule | it held only in |
| --- | --- |
| A localizer that falls behind drops its quiet suspects, and says so | large |
| While the baseline is shed, probes that are in no hurry give way | large |
| A loud fault that would lapse is weighed first | small |
| One lost run of loopbacks counts once in the screen | large |
| A trial begins again after a gap in its mirror whose looks all came at once | large |
| Losses of another sort that a faulty neighbour may have had need a proof to keep an alert open | large |
| One stray does not end a clean spell | large |
| A full queue at a switch does not thin the rate of its fault | large |
| An alert lists probes of different moments | large |
| The rate allows for the last probes of runs | large |
| Behind policers, a suspect that has lost a probe is not withdrawn, and one with too few probes is not cleared | small |

These are budgets. Each is given for 250 switches or fewer, and for 1,000 or more.

| number | roomy | crowded |
| --- | --- | --- |
| weak suspects at a time | as many as the allowance has room for | one for each 300 switches |
| marked probes a second for a need that is in no hurry | 120,000 | 30,000 |
| for a top switch; a suspect that has had its dose; a congested one | no limit | 2,000; 8,000; 6,000 |
| probes after which a congested switch's trial ends | no limit | 20,000 |
| what is set aside for new pages and open alerts | nothing | all that they need |
| a cell's part of the allowance | all | its even share |
| the rest between two weighings, or two looks at an alert's kind | none | 0.08 to 5 s |
| rows of one kind for a far rival; starts of a fit | 40; 3 | 2; 1 |
| routes that wait for a boost; losses over which noise is measured | 16; 40 | 64; 240 |
| looks that are read as one | none | those of 80 ms |

These had a weight of 0 in a small fabric, or were off there. They now hold everywhere, as they did in a large fleet.

| rule |
| --- |
| A strong suspect has places of its own, a higher bar to be cleared, and a second count |
| Losses that are spread over a rack make a suspect despite its noise; a rack's run of losses is no noise above it |
| A route's marked boost inherits the odds of its unmarked one; a late round's losses are read ahead of its probes |
| Each loss of a route's boost earns another, until the marked one |
| A trial keeps to large probes while it loses far more of those; a ToR's trial adds large probes; long runs tell a deep queue from an outage |
| Six rules that withdraw needless suspects |
| A suspect that is taken for congested gets no controls |
| A standby leaves weak and quiet suspects to the owner |

## What still goes by size

- Budgets that are zero or unlimited at one end, as in the table above. A crowded fleet has no shadows for mere hunches. The sweep variant `large-fleet` searches that end, and stays.
- A busy prober (`Rates.is_busy`) plans otherwise. Only its racks get `search/top_ups.py`, in place of the headroom that other probers' baselines have.

## Measured

All in the simulator, one run for each seed, from 82400001.

| against ebbdb235 | result |
| --- | --- |
| 16 small runs of six campaigns, cut to 24 s | 12 had the same count of probes, so they are the same runs. The others had the same faults in time, and the same sorts of problem |
| 1,200 switches, 14 faults in 20 s | 14 in time for both; medians 1.3 and 1.3 s; slowest 3.1 and 3.6 s; 3.0 and 3.2 million copies a second; the localizers' CPU 18.7 and 18.8 s |

The three runs that differed and were traced met the rule for a full queue, or that for a faulty neighbour's losses. No simulation had between 250 and 1,000 switches.

| 16 small runs, cut to 26 s | with the screen's rules in large fleets only | in every fabric |
| --- | --- | --- |
| faults in time, of 122 | 112 | 111 |
| runs whose median page was later than in the other | 3 | 12 |
| of 129 fixed simulations, those that failed | 2 | 3 others |

So those rules cost a small fabric about 0.3 s at the median, and which of them does that was not found. They change every run's luck: of 150 fixed simulations drawn at random, seven then failed.
Those seven were run on four other seeds, where they fail only for a false statement:

| test | false runs of 4, before | after | mended by |
| --- | --- | --- | --- |
| a ToR beside a black hole at a leaf without IP-in-IP | 0 | 4 | when the leaf began to end IP-in-IP, its new loopbacks cleared it of 13 s of earlier losses. A loss now counts only if its controls were passing then |
| a silent ToR whose mirror lags by 4 s, without IP-in-IP or pings | 0 | 3 | it had passed because a needless trial was still probing the ToR. Such a ToR now gets a trial at once |
| the other five | 5 of 20 | 4 of 20 | older faults, which their own seeds had missed |

So the first two false pages were possible in a large fleet all along. Both tests now pass on their own seeds, and on the three others that were run again.
An analyzer counts no copy that comes after its round has been released, so a mirror that lags by much more than 5 s still reads as silent.

## What failed

Under `probing.budget` a small fabric is really short of probes, so three rules were made to follow the real allowance and the baseline's share of small probes. Of 30 faults on six seeds, four were then late, against none or one.
The two rules that split a trial's probes by size did most of that, since they halve an allowance that is tiny. With only the third, one fault was late: two idle suspects held both places, and the faulty ToR had no trial.

## What the whole suite then showed

| what went wrong | why | mend |
| --- | --- | --- |
| a page gave 100% for a loss of 10% | the table counted losses from between two trials, whose probes it lacked | it begins with the present trial |
| a dead spine's alert listed loopbacks that the border had refused | the link read as dead, so they counted | a loopback last copied by a switch that lets none through does not count |
| a sound ToR was paged for one leaf's link and the whole of its other leaf | its share of that leaf's losses passed for a second link | such a link must lose more than its far end's others |
| a sound spine was paged for another's full-size probes | both passed none, and chance left only the sound one with a matching count | two idle switches name neither |
| a spine that ate all full-size probes was never tried | no unmarked loss has it on its path | the count that names it opens its trial |
| behind policed mirrors a top switch took a suspect's losses for good. One seed of four missed its page before the change too | no other probes crossed it | it is tried too |
| large-only loss was missed where no large copy arrives | a ToR's trial added large probes there too | it does not |
| a pod's silent ToRs, below a dead leaf, were all tried | the mend for a lagging mirror, above | only a ToR that is silent alone is |

## A ToR and its leaf that wait on each other

A ToR and its leaf that both lose 0.1% were paged later than before. On six seeds the later page came at 1.4 to 2.3 s before, and at 1.5 to 3.5 s after, or in one not within 4 s.
So `test_claims`, "no wait for the other link", failed on its seed 2. There both margins stayed between 4 and 7, short of 8: the ToR's rival is that leaf with a fault on the other link, and the leaf's is all of its ToRs. Leaving out the added large probes, the rule that keeps to them, or the rule for congested suspects did not cure it, one at a time.

The leaf lacked controls. The faulty ToR loses by either leaf, and its own trial sends it most of the probes that the pod's ToRs get, so "all ToRs alike" fitted nearly as well.
Once both have over 40 quiet losses and wait on rivals, the leaf's other ToRs now get loopbacks by their other leaves. On seed 2 the leaf's margin then went from 2 to 24 in one weighing, and both were paged by 1.7 s.
A first form asked that the ToR's rival be that very leaf. On seed 3 it was mostly all leaves alike, and the page took 3.1 s; with either, 1.7 s. On three unused seeds, from 82400901, the later page came at 1.2, 2.7 and 1.3 s. No sweep was run.
Only loss that may be due a page gets these controls. With quieter loss too, `test_slow_count` failed.

Those controls are sent only below a leaf. Below a border they went to spines that were faulty too, and two of five faults in `neighbours-1` were then never paged.
