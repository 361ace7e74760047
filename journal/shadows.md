# Unmarked probes where mirrors are policed

**Decision:** once a mirror is known to be policed, suspects also get unmarked probes, called shadows, which cost no copy. Their losses are explained by their paths alone.
That rules out rivals and settles severity, so three marked losses do for a page in place of about twelve. [ARCHITECTURE.md](../ARCHITECTURE.md#where-mirrors-are-policed) has the parts.

It mends about a third of the misses where every mirror is policed. The rest are [N5](bugs/N5.md). They are now sent [in every fabric](#in-every-fabric), but gain little in a large one.

## The misses, by cause

Twenty `production` runs of fd35bc44 from seed 64400000, with every mirror policed at 20,000 copies a second or less. That is a sixth of all runs. Here and below, runs are cut to 54 s and host ports are left out.
Of 312 due faults, 101 were late or missed. Each is in the first row that fits.

| how far it got in 10 s | faults |
| --- | --- |
| proved, but not shown to be `critical` | 28 |
| never a suspect | 7 |
| ten marked losses or more, and a rival was left | 18 |
| a suspect for under 6 s | 12 |
| under ten marked losses | 36 |

A suspect got one or two marked losses a second. The rival that lasted longest was often a full queue at the switch itself, which takes about nine lone losses to rule out.

## What each step gained

Each row adds to the one above, and is one run of each seed, so a difference under five may be chance. The parts within a row were not measured apart.

| late or missed | five seeds, 77 due | twelve more, 181 due |
| --- | --- | --- |
| fd35bc44 | 34 | 59 |
| shadows in place of what a trial could not have; sightings; hunches; three marked losses | 18 | |
| shadows of their own design, through and round the suspect; a sighted switch's marked probes first; a sighting stands for 2 s | 12 | |
| policers and shut links kept out of the counts; the marked fault must be as wide as the sighting | | 32 |

Both sets were tuned on. On three of the twelve, supposing the sighted fault itself and a larger allowance then made 16 misses 13.

## On unused seeds

The next fourteen such seeds, from 64400114. The later trees also hold other fixes of the same day, so not all of the gain need be the shadows'.

| | runs | due | late or missed at fd35bc44 | with shadows | runs with a false or vague statement |
| --- | --- | --- | --- | --- | --- |
| as in the last step above | 12 | 196 | 68 | 51 | 2 and 2 |
| with whole layers ruled out as rivals, and [SHA1](bugs/SHA1.md)'s fix | 14 | 234 | 83 | 52 | 2 and 2 |

None named a sound switch. Seven runs of the last row were made again after two more fixes: six had met [SHA2](bugs/SHA2.md), and one had the wrong rate that is told below.
Its two false statements are an unpaged black hole that read healthy (64400153, as at fd35bc44), and a second page for one of 30% (64400126), whose proof had no sighting.

## What failed, and wrong guesses

- **Shadows wherever IP-in-IP is policed.** They share that policer with the marked probes. Six runs had 8 misses of 83 against 10, and three had a false or vague statement against none. Not kept.
- **A sighting as a stand-in for the control that losses lie on several links.** It paged a sound leaf for two bad links, and warned of one for three lossy ToRs: [SHA1](bugs/SHA1.md), [RIP4](bugs/RIP4.md).
  The costs of causes favour one wide fault in both kinds of evidence, so adding their odds counts that favour twice.
- **Help for loss of over 1%.** Seven marked losses gave a border a rate of 1% for a true 4.5%. Such loss is left to the marked probes.
- **The last probe of a short run** is what a host's policer takes. Counted as a lone loss, it made a sighting of every such rack.
- **One outage counts once,** so a shut link read as 1% loss, and drew all of a trial's probes. A stream that loses over a quarter of its runs now counts for nothing.
- **Hunches in a sound fabric** took room at the policers of IP-in-IP, and sound switches read `partial`. They are followed only while there is a fault or a sighting.
- **Sending lost shadows again, marked,** was not built. It would show a routed one's path, but repeats are cut just when mirrors are overrun.

## Cost

Those runs send about 1.7 times as many probes, and a simulation takes 1.4 to 1.5 times the CPU. Explaining the shadows is held to a quarter of a core of counted work.

## What is left

- Most remaining misses are at ToRs, where only probes to hosts meet the fault: stalled or policed hosts answer too few shadows, and a black hole or an outage takes only one run in a thousand.
- Beside a prober that loses 1%, most lost shadows are the prober's.

## In every fabric

At first none were sent in a fabric of over 1,000 switches or of several cells, nor with bundles or bonded servers.

| where | what it took |
| --- | --- |
| cells | A prober tells each cell of the shadows that it ordered, and the cell puts their paths into its own numbers |
| bundles | Loopbacks may all take one member. So routed shadows rule out no switch that has a bundle, and add nothing to the odds for a page; and a sighting never tells such a switch from its links |
| bonds | A routed shadow counts half at each ToR of its server, so only loopbacks can sight one of the two |
| a crowded fleet | At most eight switches of a cell get them, 120,000 a second in all, and only two while CPU is short. A window keeps counts only for places that have had a loss |

Three seeds of each campaign from 82400100, with every mirror policed at 10,000 copies a second:

| faults in time | due | without shadows | with them | probes |
| --- | --- | --- | --- | --- |
| `bundles` | 8 | 5 | 6 | 1.4 times |
| `bonds` | 10 | 6 | 7 | 1.7 times |
| `cells` | 21 | 7 | 10 | 1.8 times |

So few faults show no gain beyond chance. None named a sound switch. With shadows, `bonds:82400111` called a dead ToR a black hole on one link, which was not traced.

### At size they gain little

It was later found that busy probers [sent hardly any](plain-mirrors.md#where-the-time-went) in these runs.

`larkfield-plain-mirrors` on real processes, three alternate runs each on a full machine, with shadows for every likely suspect:

| | in time, of 300 | p50 s | p99 s | the system's cores |
| --- | --- | --- | --- | --- |
| ebbdb235 | 284, 278, 279 | 4.9, 4.9, 4.9 | 16.8, 15.8, 16.4 | 18.3, 18.9, 17.8 |
| 3e5fef26 | 275, 289, 266 | 5.2, 4.7, 5.2 | 15.0, 14.3, 15.8 | 20.2, 19.7, 19.0 |

Neither had a false alert. Only 3e5fef26 had one rate that was four times too low, one alert that stayed open, and two ToRs that were never paged.
The rise of 1.4 cores was all in the analyzers' machines, where the localizers run.

A third of that fleet was then simulated: 4,300 switches in three cells, with 18 faults in 22 s, on seeds 82400301 and 82400302. Every fault was in time.

| shadows | median s | slowest s | the localizers' CPU, s | million probes | million copies a second |
| --- | --- | --- | --- | --- | --- |
| none | 3.0, 2.8 | 8.6, 9.6 | 23.5, 27.2 | 315, 315 | 2.6, 2.6 |
| for every likely suspect | 3.8, 3.8 | 6.8, 8.9 | 38.6, 39.3 | 317, 316 | 2.6, 2.8 |
| **only for those that seem to lose** | 3.6, 3.4 | 7.8, 5.9 | 28.8, 29.3 | 309, 317 | 2.5, 2.8 |

The last was kept. It has not been run at full size, nor has the cut while CPU is short. Shadows seem to shorten the tail and to lengthen the median, and why they do the second was not found.
A sighted ToR's own stream may take its mirror from the controls.

### Several cells still miss what one finds

In the scenario of [CELL1](bugs/CELL1.md), on unused seeds, one cell paged 8 faults of 10 in time, and several cells 1 of 16. The shadows sight the leaf within 3 s, but it gets about one marked loss a second.

| tried, on six of those seeds | in time, of 12 |
| --- | --- |
| nothing | 1 |
| a cell that sights another's switch keeps to 15% of the mirrors beside it | 0 |
| a sighted switch comes before another cell's suspect at that one's mirror | 3 |
| both | 4 |

The second is kept. Each cell also sends its own probes through the spines as if it were alone, and their mirrors miss about nine copies in ten.
