# Checking from outside

The drills' checks were written with the system, and their faults were chosen by those who knew it. `audit/` was written
from the documents alone, and draws every field of a fault at random. [docs/promises.md](../docs/promises.md) lists its checks.
Every run, each on 8 cores:

| seed | the drill's own verdict | what the audit found |
| --- | --- | --- |
| 70411 | 45 of 47 alerted, one after 10.3 s, with the lab up to 1.6 s behind | a ToR with a 5% black hole was healthy; counters fell; two wrong links |
| 28113 | 44 of 47; one alert never resolved | the same black hole; the dead ToR's alert |
| 55902 | 43 of 45; no ledger for 11 s | a change to the relay, made for the audit, had broken the lab |
| 55902, relay mended | 45 of 45, passed | outcomes 10.6 s after a full restart; counters fell; the black hole; 6 false notices |
| 81377 | 44 of 44, passed | the black hole; another called `loss` |
| 36620 | 44 of 44, passed | counters fell once more, after a cut; a spine's own fault began while a link's alert was open on it, and got no new one |
| 387962 | 45 of 45, passed | outcomes up to 11.9 s after the full restart; in later runs, counters fell; no notice for the ToR without a mirror |
| 387962 and 36620, with new deadlines and fenced views | 45 of 45 and 44 of 44, passed | a wrong chip; the same missing notice; the same spine |
| 793951 | 42 of 42, passed | after the full restart, a ToR's notice was forgotten for a second |
| 917921 | one alert after 14.2 s | a link's fault began 1.3 s after the end of a fault on the spine at its other end, whose alert was still open |
| 793951, mended, and from here with twice the scouts | 42 of 42, passed | one undisturbed rack got a notice |
| 70207 | 44 of 44, passed | nothing |
| 332810 and 519120 | 45 of 45 and 44 of 44, passed | no notice for the ToR without a mirror; in the second, two undisturbed racks got one |
| 530917, at `c723a17` like the next three | **two false alerts** | [two spines above a dead leaf](#a-dead-leaf-and-a-second-without-copies); two undisturbed racks got a notice |
| 204481 | 44 of 44, passed | no alert after maintenance: the audit's own mistake |
| 771203 and 66109 | 45 of 45 and 46 of 46, passed | nothing at the time. A new check found wrong directions in all four records |
| 918273, after `d61a08d` | 42 of 42, passed | two wrong directions; one undisturbed rack got a notice |
| 45120 | 45 of 45, passed | three wrong directions; after the full restart a faulty ToR was still healthy at 135.7 s, in 2 readings |
| 640255 and 12987 | 44 of 44 and 43 of 43, passed | three wrong directions; one, on a leaf |

No other run had a false alert. None lost, repeated or reordered an outcome, an alert or an acknowledgement.

## What was mended

- **A dead ToR's alert stayed open, and the localizer spun.** A switch's file keeps its newest 96 clues, and naming it
  closed only those. Older ones stayed with its leaves and accused it again, which restarted its clean spell. The first
  guesses, a restarted localizer and a stray drop among the rechecks, were wrong. In a small simulation, three seeds of five
  did not finish in 50 s, and their stacks showed the loop.
- **A black hole at a ToR's host ports, with the copies eaten, got no notice**, since only single losses counted. Dead
  flows count now. Counting each flow gave 7 and 6 undisturbed racks the notice in two runs; counting each NIC gave none.
  Beside a known fault on a leaf of the pod, the prober still explains those flows away.
- **A view held up by a cut landed 7 s late, and was served as fresh.** Views are now fenced and dated by revision:
  [api.md](api.md).
- **After a full restart, the last outcomes took up to 11.9 s.** The analyzers waited for probers that were dead:
  [deadlines.md](deadlines.md).
- **The relay let a process through that started during its node's cut**: 8 and 7 connections, in the 0.5 s for which it
  remembered the node's processes. Asking for every thread's children at each call closed that, and stalled every node in
  the third run. Now it asks only main threads, and one look serves all waiting calls.

## Where the audit itself was wrong

- It demanded alerts for a ToR that eats replies with their copies, which [no design can decide](../docs/outcomes.md). Those
  were all five faults never alerted in the first two runs. It still draws them, and now demands the notice, and that the
  ToR is not healthy.
- In 59 seeds of 1,000 it drew that same undecidable fault for the switch in maintenance, and then waited for its alert.
  That fault no longer eats its copies. Every other draw of every seed is as it was.
- It allowed no untrue timeout. One lost copy makes one, so it now has bounds: see the table of promises.
- It called a link's faulty end falsely healthy when the alert was kept under the other end, and counted a fault's 10 s
  from its onset even under maintenance.

## A second look at those changes

Someone who had written neither the relay nor the audit read them against the promises.

| change | finding | now |
| --- | --- | --- |
| the relay | One look for all waiting calls is sound. But a caller that had hung up before the look had no owner, and its bytes crossed the cut | such a call is held until the cut heals |
| a notice in place of an alert | Right for those faults. But any kind of notice passed, and so would one for every rack | it must be `last_hop_loss`, and no undisturbed rack may have one |
| bounds on untrue outcomes | The 1 s line excuses no `network_timeout`. A dead switch's drops could hide all of a quiet fault's. Calling everything undecided passed | 1 in 100,000; a bound for each fault; at most a tenth of the answered probes undecided (4.2% and 5.1% were) |
| a link's other end | Any alert that named the switch as its peer, at any time, left neither end checked | the alert must be for that link and during the fault, and its own switch must not be healthy |
| maintenance | As strict as the promise: the 10 s start when an alert is first allowed | unchanged |

## A dead leaf, and a second without copies

In seed 530917 `leaf-4-5` died at 10.8 s and was named at 12.0 s. An analyzer was killed at 14 s. Tours sent at 14.8 s died at
that leaf, and had no copies from `spine-5-0` or `spine-5-1`, so they were filed as dead flows between a border and a spine.

A dead flow is read again in the light of later bursts. While the spine's mirror is in doubt, the reading takes in the leaf,
which is named again. But naming it closes only the clues that were *filed* under it, so these stay, and it is named again
without end. Once later bursts show the mirror working, it is taken to have worked for these tours too, and only the spine
fits. The two were named at 16.3 and 25.3 s.

The simulator shows the loop with no process failing: a dead leaf, and `mirror_loss` of 1 on two of its spines for 1.2 s. Seven
of eight seeds had not finished after 100 s. They take 2 to 7 s if a dead flow is no clue when a known killer lies further along its path.

**Wrong directions.** A tour enters a ToR from above and leaves upwards. Loss that only tours have met may be on the way in or
out, but the alert says `down`. All ten that we looked up were `up` and `egress`.

## A third look: the checks that changed since `b8887aa`

By someone who had written none of them.

| change | finding | now |
| --- | --- | --- |
| an open alert may fire again | Promise 5 and the record's format allow it. But any change of kind, link or chip passed, so one fault could page several times. The audit's copy even let two kinds take turns | each firing of an open alert needs a fault of its own, in drills and simulations. Five kinds of flapping fault are each tested to be one alert |
| `details`: `loss`, then `down` | This allowance was added after the fault was seen, and hid it: a wrong kind, and two alerts for one fault | removed. `mixed` seed 7011 failed on it, 1 fault of 314 |
| `details`: loss of nine packets in ten as `blackhole`, and of all with their copies as `down` | Short bursts cannot tell these apart. Between 90% and 100% a longer one could, so this is a choice | kept |
| `details`: a link and its chip | Any chip passed for a link's fault, and any link for a chip's | checked against the wiring. Our first try forbade a chip without its link, and failed two true alerts |
| `details`: hidden links | One faulty neighbour, on any side, excused naming any link | every other link on that side must be hidden |
| the false-alarm tests | The two-sided tests are stricter than the expected failure was. But the old bound had gone, though it holds (2 seen, 3.0 predicted), and the least drops a second had fallen by a sixth | both are back. The monthly budget must hold with the factor of three that the arithmetic is checked to |
| dating views by revision | As strict. The ledger now keeps one view, so the test of a dead localizer's has rightly become tests of fencing. 3 s is still the limit | unchanged |
| the pacer | Its figures follow the new design, and its floor has a test now. Nothing checked the slow start | it must start at the promised pace or above |
| plans | Equal shares were tested only on whole runs; slices had 30 examples for 100, and no check of their marks or sizes | all three are back |
| rebuilding a probe; the audit's own bounds | a new home for the same comparison; stricter | unchanged |
| new campaigns, and `unwitnessed` | The old draws are untouched. Faults that no probe can show get a line of their own, and still count as misses | unchanged |
| the lab's express way | Honest. It reads the real bytes and checks both checksums, each switch's own hash picks the next, and background loss counts the same eight crossings. A marked packet, or one that meets any event or a busy host, goes the general way. But its test began every event before the first packet, when no host is yet known to be calm | events begin and end in mid-traffic, and include dead switches, chips, links and flapping |
| copies in bulk | The same chances of loss and doubling, and the same delays. A lost copy still uses up its number, and an eaten one does not. A worker now takes a switch's numbers in runs, which we did not measure | unchanged |

## After the last fix

At `4935cc9` seeds 712196 and 354482 passed, and 972306 and 530917 each had [a late alert](quiet-beside-loud.md#leads-that-fed-themselves).
At `b3a88da` seeds 530917, 299627 and 267288 passed. Seed 795810 broke one check: a ToR whose loss began around the kill
of every process read `healthy` once, more than 10 s after onset. The check stands.

A second reader found the change to the fault under maintenance as strict as before.

## A prober that waited for ever

Seeds 70182 and 52494 each missed faults after a prober had been cut off. It was back and reporting, but sent nothing for 22 and about 12 s.
It had newly learnt to hold its probes while the wire is slow, and to tell slow from cut by whether anything arrives. The audit's
garbage kept arriving, so it waited for replies that the cut had taken. Now only a reply to a newer probe counts.

When the garbage stopped, two faults took 5 s more, and read `healthy` meanwhile. The prober had fitted its follow-ups to a wire that carried
nothing, and let that estimate grow by only a fifth at a time. It is now never under what the wire is carrying.

Two more things came out of these runs:

- **A leaf's loss on the way up was called `across`,** since only sweeps had met it. In small simulations that befell 2 faults of 32. `across` now needs the other
  ways to have been seen clean: none of 32, but 11 of 16 that really were across say `any`.
- **A drill failed for copies that had all arrived.** Its count ended at the last reading before the end, a second early, and a fifth of the copies came
  after that. The readings are now interpolated.

## The runs since `7d272b6`

On 8 cores unless it says otherwise. None had a false alert.

| code | passed | broke a check |
| --- | --- | --- |
| `7d272b6` | 795810, 45120, and 45120 on 4 cores | 387962 on 4 cores: [outcomes and one alert late after the restart](deadlines.md#libraries-without-bytecode) |
| with bytecode | | 387962 on 4 cores: the wrong `across`; and a gauge, added for a measurement, was served as a counter |
| with [`healthy` to be earned](healthy.md), up to `19be20e` | 78639, 184961, 125762, 6517, 189617, 153839, and 177750 on 4 cores | 70182: the waiting prober, and an undisturbed rack got a notice |
| `fa88651` | | 70182 and 52494: the waiting prober |
| `54d42c6` | 70182, 79044, 272695 | |
| `f7bfdbb` | 70182, 42549, 91238, 240209, 13698, 28833, 46678, 290201, 158462 | 310004: a stopped mirror was `partial` for over 10 s |
| `d0c7171`, `9c44a24` | 52494, 217958, 144725 | 4003: 39 of a ToR's 58 drops were put on hosts |
| `bf37d65` | 310004, 297548, 215311, 150468, 98873, 93641 | 186202: two undisturbed racks got a `last_hop_loss` notice |

- **310004.** The rack was stalled, so its bursts' traces were kept for 7 s, and the garbage replays old copies. By the timing, those passed for
  the mirror's signs of life. Only a copy that is new to its trace counts now.
- **4003.** All 39 were replies from one NIC within 0.7 s, in which its 171 other recorded replies were all late. So the host was busy and the switch dropped
  them too. The check excuses that for a surge, but not for the background's busy hosts. It stands as it was.
- **186202.** Both racks lay under a leaf with a black hole, and each notice came within two seconds of a localizer's return. Until its
  first survey, a localizer takes every mirror for silent, so a flow that died at the leaf seemed to have died beyond an unmirrored ToR.
  It now reads no last hops until then. A unit test shows that mistake; that it caused these notices is an inference from their times.

## Twelve runs at `91e2aa2`

The seeds were drawn at random, and each was run once, on 8 cores. The drill's own verdict passed all twelve. All 534 faults were alerted
in time, no sound switch was named, and no outcome took over 5.8 s. The rule that failed seed 4003 did not fail again.

The documents were read afresh meanwhile, and four checks were added: earned health, lossy mirrors, notices of silent hosts, and the interval of
the loss. Also, a fault in any direction may no longer be called `across`. We looked at six older records first, and then checked these twelve again.

| seed | by the checks as they were | by the checks as they are |
| --- | --- | --- |
| 387087, 948854, 673671, 713147 | passed | passed |
| 554876 | five checks broken, by two mistakes of the audit's | passed |
| 172752, 377120 | passed | a lossy mirror was healthy |
| 464723, 431608 | passed | two racks were called silent |
| 959883 | passed | a lossy mirror was healthy; one rack was called silent |
| 119382 | `across` was called `up` | that, and a lossy mirror was healthy |
| 933126 | an undisturbed rack got a `last_hop_loss` notice | the same |

None of the system's four mistakes was mended in that commit. The causes below are inferred from the records and the code.

- **A lossy mirror was healthy.** Each time, `tor-17-24` began to lose 90% of its copies while its hosts were dead. It read `healthy` 3.5 to 3.9 s after they came
  back, for up to 1 s. A copy counts as missed only if its probe is known to have got further, and dead hosts give no such
  sign. So both counts start when the hosts return, and the probes for `healthy` are there before the copies for `mirror_lossy`.
- **Racks were called silent,** five in all, for up to 2 s. Each one's ToR was harming 1 to 3%, or just had been. In 959883 the notice said that 50% of probes got no prompt reply,
  while the wire has one late host of 20, and 2% loss. A NIC whose flow has raised a lead is left out of its rack's count. At such loss few are left, and one busy
  host is half of them.
- **`across` was called `up`,** on four probes. One was a tour that crossed the leaf twice, first across and then up. If both places count, all that they share is `up`.
- **The notice** was for a rack under a dead leaf, 1.4 s after the end of an analyzer's cut, and lasted 10 s. That is much like seed 186202, so the change made for it
  was not the whole cure.
- **The audit's mistakes.** A link's fault began 1.6 s after the end of one on the spine at its other end. The spine's open alert fired again in 3.1 s and named the link, which is right.
  The audit gave that firing to the older fault; now a faulty link that an alert names comes first. It also expected `/alerts` to list both firings, where the second takes the place of the first.

Two things in the older records are not checked. A dead ToR's own rack got a `hosts_silent` notice in all six; its replies really do not come. And a black hole for 1% of flows
was given an interval that began between 8 and 23%.

## Twelve runs at `15f7587`

That commit made one change for each of the four mistakes.

| mistake | change | in these runs |
| --- | --- | --- |
| a lossy mirror was healthy | `healthy` also takes enough copies to show that the mirror is not lossy: 9 due if none is missed, and more if some are. Until then the reason is `too_few_probes` | not seen |
| racks were called silent | a notice about hosts also takes unanswered probes that are an eighth of what the median rack, scaled to its size, has counted | **seen once** |
| `across` was called `up` | a probe that may have been lost on either of two crossings is left out of the direction, if any other is clear | not seen. It has no test of its own |
| a notice under a dead leaf | no last hops are read while most mirrors seem silent. Before, that held only until the first survey, which left out a localizer that had been cut off | **seen once**, with no localizer returning |

Four seeds that had failed were run on the new code, and eight were drawn at random. Each was run once, on 8 cores. A seed fixes the scenario and
not the timing, so the first four prove little. All 527 faults were alerted in time, no sound switch was named, and no outcome took over 6.3 s.

| seed | result |
| --- | --- |
| 959883, 119382, 933126, 464723, which had failed | passed |
| 894261, 694414, 864405, 379178, 23804 | passed |
| 942556 | eleven ToRs with late copies were healthy for one reading too long |
| 934568 | an undisturbed rack got a `last_hop_loss` notice; another was called silent |
| 19857 | the audit's checks held, but the drill's own "the drill was real" did not |

None of these is mended. The causes are inferred from the records and the code.

- **942556.** Copies were 2 to 7 s late from 80.5 s. The ToRs turned `partial` 10.06 s later, and one API node still said `healthy` at 10.1 s. In two other
  runs that took 6.2 and 6.8 s. A prober was paused from 86 to 92 s. Missed copies are counted only when a prober reports its round, so the counts
  for its racks stood still until the other had taken them over.
- **934568, the notice.** `leaf-7-3` was dead from 27.9 s, an analyzer was killed at 38 s, and `tor-7-31` had the notice from 39.7 to 49.5 s. The analyzer came back only at 44 s,
  and the notice was not the kind for a silent mirror, so the guard above does not apply. Our guess: replies died at the leaf, and their ToR's copies were lost with the analyzer.
  All three such runs that we looked into had a leaf that killed whole flows, and an analyzer that had just gone or come back.
- **934568, the silent rack.** `tor-0-11` corrupted 3% until 63.5 s, and one host of its 20 was late from 62.2 to 63.9 s. One reading, at 64.8 s, said that 51% of probes got no prompt reply.
  That is the old mistake, so the new bound makes it rarer at best: one rack in these runs, and five in the twelve before.
- **19857.** A leaf's corruption was recorded on 20,534 probes, 87% of what its rate and matches give, and 60 fewer than the check allows. Another leaf and a ToR of its pod were dead for 11.5 of its 14 s.
  The wire keeps one fate for each probe, so one that is corrupted and then dropped counts only as dropped. An eighth of the replies and a fiftieth of the racks is about that shortfall.
  In the other run that we looked at, the share was 98%. The check stands.

### A fourth look

By someone who had written neither the system nor the audit. The twelve records were checked again afterwards, with the same results.

| change | finding | now |
| --- | --- | --- |
| a firing belongs first to the faulty link that it names | As strict: each firing still counts for one fault, and each fault needs exactly one. But an alert from a link's far end never had its direction checked, and this sends more alerts that way | it may not say `across`. Its chip is still unchecked |
| a second firing takes the first one's place in `/alerts` | As strict: the list must still equal one set exactly. The runbook says that such a firing needs a new acknowledgement, and the old one is still checked to be in the feed | unchanged |
| `test_coverage.py`: 60 copies due in a step, for 1 | The times asserted are the same, and six tests still fail if `healthy` need not be earned. With 1, no switch is healthy any more. But 60 would hide a rule that kept small racks `partial` | 3, which is what a rack of one host is due |
| `test_made_up_bursts.py`: a localizer that has heard no mirror | It gained a survey, and so lost the case of a localizer that has made none | both: one just started, and one that heard every mirror and then none for 6 s. Each fails without the guard |

## Twelve runs at `3c33846`

That commit made two changes. A mirror is also judged on counts with a memory of 2 s, beside those of 4 s, so it is called lossy sooner (seed 942556).
And a rack whose ToR has an alert open is not called silent unless nine probes in ten go unanswered (seed 934568). Nothing was changed for that seed's `last_hop_loss` notice,
or for seed 19857.

Two seeds that had failed were run on the new code, and ten were drawn at random. Each was run once, on 8 cores, with the checks unchanged. The drill's own verdict
passed all twelve. All 535 faults were alerted in time, the slowest in 4.5 s. No sound switch was named, no outcome took over 6.4 s, and 463 of 487 intervals held the true loss.

| seed | result |
| --- | --- |
| 934568, 942556, which had failed | passed. A seed does not fix the timing, so this proves little |
| 447430, 807559, 160447, 34945, 732378, 620893, 121885, 310351, 806636 | passed |
| 38653 | broke "only a rack in trouble is called silent": 24 racks "got that notice, with its ToR up and nothing done to its hosts" |

**38653 is not mended.** All 24 racks lay under `leaf-1-7`, which was dead from 31.7 to 45.7 s and was named at 33.0 s. A prober was paused from 46 to 52 s.
The notices were in two readings, at 47.7 and 48.0 s. The two that we read said that 33 and 35% of probes got no prompt reply. These ToRs had no fault, so the new rule does not apply.

The cause is inferred from the times and the code. A dead leaf excuses its racks' losses only while it carries nothing. Once it carried again the excuse was gone, but the paused prober's
last counts, from when it was dead, still stood. A notice takes 2 s of trouble, and these came 2 s after the leaf's return.

## The new method of probing and deciding: the audit fails

Three runs at `8a62e9b`, with seeds drawn at random, each run once on an otherwise idle machine of 8 cores. Each broke nine checks.

| seed | late or never alerted | median time to alert | median share healthy | median `pace_percent` of one prober | first healthy after the restart |
| --- | --- | --- | --- | --- | --- |
| 365566 | 25 of 56 | 8.8 s | 1% | 20 | 1.2 s |
| 788752 | 31 of 54 | 11.7 s | 0% | 17 | 2.7 s |
| 428501 | 29 of 52 | 13.6 s | 1% | 21 | 2.0 s |

- **Promise 4 is broken.** The probers shed most of their baseline, so hardly a switch is healthy. That much is reported truly: no unwatched switch read `healthy`,
  and of the 85 faults only one, on `leaf-1-7` in 428501, began on a switch that did. In one earlier run the machine was 80% busy, and no process used a whole core.
  Whether more cores would cure it was not tried.
- **Promises 1, 3 and 5 held,** though one outcome in 428501 took 10.0 s. No sound switch was named.
- **Promise 2** held for the switch and its evidence. But each run had a wrong direction or class, and only 73 of 98 intervals held the true loss on firing.
- **Also in every run:** alerts stayed open for over 60 s after their faults, `healthy` came sooner than 3 s after the restart, `last_hop_loss` and `hosts_off` notices were missed,
  and there were false `hosts_off`, `out_of_service` or `link_shut` notices.
- **The drill's own "the drill was real"** failed twice: for one probe that was harmed outside its event, and for maintenance that ended over a second late.

Five runs on slightly earlier code failed promise 4 likewise: 418273, 650914 and 93562 at `0bd7828`, 207731 at `d8a0600`, and 774508 at `fb43537`.
Two of them also had untrue evidence, for which we know of no mend:

- Twice, an open alert listed loopbacks that its ToR's IP-in-IP policer had dropped. One such update gave 0.1% as 3.2%.
- An open alert was updated to `blackhole` on replies that a dead leaf had dropped.
- A link's alert gave a hop boundary that skipped the leaf, while two analyzers were paused.

No check was loosened, and `EARNED_S` and `UNDECIDED` stand. The audit had drawn no fault at the promised limits of a link or a host's port, and none that may only be a `warning`.
It now draws all three; the second need not page, and the third may read `healthy`. It also checks that a `critical` alert stays so while its fault lasts, which held.
In 207731 the fault on a host's port was at the wrong stage and met no probe, which was the audit's mistake.

| test change | finding |
| --- | --- |
| `test_short_segments_do_not_all_leave_in_one_step` gained `every=1` | Looser. It now covers only the finest spacing. The default spacing had failed it, with 8 probes in a step for 4, and is no longer tested |
| `a61dccb`: all checks are back in simulations and drills | Stricter |
| `7bad15f`: intervals, claims, coverage, failures, Linux, late replies | Stricter |
| `7bad15f`: a ToR that drops all for its hosts needs no alert (two tests); a link's far end may answer for it; `up` is allowed beside `any`; a second kind of fault is an update, and sequence numbers are no longer compared | Not as strict, though each follows the documented behaviour |

Seed 365566 was then run once on 32 cores, and failed too, with 11 checks broken. So the lack of cores is not the whole cause.
45 of 56 faults were alerted, with a median of 6.2 s, and no alert was false. The median share healthy was 15%.
A leaf with loss read `healthy` in 7 readings, and 167 of 5,145 probes that hosts had dropped were called `network_timeout`.
