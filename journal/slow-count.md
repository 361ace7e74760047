# Warnings for 0.01% in a large fleet

A ToR that has lost two probes on a quiet background gets more unmarked ones, until the screen suspects it or clears it.
Quiet suspects are tried a few at a time, and one that keeps losing marked probes gets a whole suspect's rate.
At 1,200 switches 21 of 24 new faults then had their warning in 60 s, where 7 had. The aim is 95%.

## The problem

[HOUR3](bugs/HOUR3.md): one of 27 such faults at ToRs was warned of in time. A trace of each faulty switch's odds and trial, every 4 s, showed three waits.

- **The proof takes about 300,000 marked probes.** Against a background of 2e-5 each loss gives 0.8 in odds, and the bar is 19. All quiet suspects shared 30,000 a second, so twelve faults needed two minutes.
- **Fifteen were tried at once,** at 2,000 a second each. A real one stayed at one loss for half a minute, among false ones.
- **The screen needs five to eight losses.** A ToR's baseline gives one in 3 to 7 s, so one ToR in six had not reached the bar after 45 s.

## Each change

`benchmarks/quiet_at_size.py` has the scenario: 8 ToRs, 2 leaves and 2 spines in each run. The figures are from its first form, with the same draws. No run alerted a sound switch.

| | seeds 83900001-2, which were tuned on | seeds 83900003-4 |
| --- | --- | --- |
| `c837807c` | 7 of 24; ToRs 1 of 16 | 7 of 24; ToRs 1 of 16 |
| suspects that keep losing get up to 70% of the marked probes that are left | 15; ToRs 7 | |
| ... and the slow count; a third of a suspect's rate for each place; a count is not restarted for a weak sign of louder loss | 23; ToRs 15 | 21; ToRs 13 |

The last three were not measured apart. A quiet fabric now sends about 250,000 more unmarked probes a second there, which is 8%. The slow count is off once the fleet's paths lose a third of what is sought.
On `tenth-production`, simulated with seed 83900301, old and new both passed, and probes and copies each rose by 0.4%.

**Not tried:** a lower bar for marked trials. By arithmetic, 2.4 less in odds takes ten times the false suspects, at 37,000 marked probes each. Nor may the screen's odds count towards the proof, since hosts and queues can cause them.

## What it does not mend

- **Small, dense fabrics.** In `whisper` a third of all switches lose at once, and the marked probes are too few for all: 34 of 60 in time, against 35 before (seeds 81000000-4).
- **Neighbours.** In `quiet-neighbours` 4 of 15 still wait on a rival for good. Those read healthy, since their floor was truly under 0.1%.
  A switch whose marked losses are past background by odds of 12, and that no known fault explains, now reads `partial` for 30 s.
- **12,000 switches** were not run. There a ToR gets half the baseline, and a cell has fewer places.
- **Links that lose 0.1%** have no slow count. One was built and measured, as follows.

## A slow count for links

It is [a patch](patches/slow-links.patch), with its drill and a line for `hopsight plan`. It was left out because no campaign draws it, nobody else has tried to break it, and it adds about 85 lines to the localizer. So nothing is promised of such links.

It counts each link's lost unmarked loopbacks, fading over two minutes, and compares them with those of its lower end's other uplinks. After the first 90 s, each cell tries its likeliest link every 2.5 s, if the odds are over 6.

**A wrong guess: that such links are not found without it.** Each lost loopback has its route boosted, and all of that boost crosses the link. In three simulations with 32 uplinks at each leaf, all 24 were named in 1 to 10 s, before the count began.
But a link there has about 970 loopbacks a second, and the thinnest at Larkfield has 135. So it was run once at full size, with 60 such links on the working day's background and seed 85005:

| links | named | median, slowest s | named before the count began |
| --- | --- | --- | --- |
| ToR to leaf | 20 of 20 | 8, 24 | 20 |
| spine to border | 9 of 10; the other was paged as its whole spine | 9, 70 | 9 |
| leaf to spine | 29 of 30 | 104, 212 | 9 |

No alert was false, and 241 links were tried. Without the count, about 23 of those 30 would be named in five minutes if the first 70 s are typical; that was not run.
The trial is the weak step: it proved fewer than half of the bad links that it was given, and the one that was missed had been tried six times. Why was not traced.

## What it broke

A sound leaf that had seemed to lose a few of a faulty ToR's probes read `partial` for all of those 30 s, though the ToR was proved a moment later.
At ten times the background that left 10% of the sound switches' readings not healthy. A neighbour's proof now lifts this doubt as it does the louder one, and the next weighing renews it if the losses are still unexplained.
