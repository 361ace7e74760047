# An outside check of the round's changed tests, and of the promises

This describes the localizer of c69a81e, before its fixes. It was taken out after this check, and is in use again with them: see [two-checks.md](two-checks.md).

Someone who wrote none of this read the fault tests and checker rules that changed between `c402f64` and `ae8b062`, and then ran the audit.

## The changed tests

This part is from reading alone. No test was run for it, and no bug was planted to see a test fail.
Nothing was added to `tests/known_failures.txt`; two cases left it.

### Stores

| change | as strict? | justified? |
| --- | --- | --- |
| `test_guard.py`, two stores given up: a second machine must start before anything is served | **Stricter on data.** The feed must equal all that was confirmed, where the old case let the last batch go, and a write on one disk must be refused. **Weaker on availability:** one store no longer serves alone | Yes. Serving alone is what lost 67 confirmed writes, and [fixed-members.md](fixed-members.md) states the price |
| `test_guard.py`, "a new member ID" became "the Raft term rose" | Yes. The term is read after the election that the kill caused, so only the return can raise it. The check that matters is unchanged: kill another store, and the feed is whole | Yes. Members no longer change |
| `test_damage.py`, the mark `learner` became `new` | Yes. Same moment, same disks, same assertions; the guard does write that mark | Yes |
| `test_store_rules.py` | Stricter. A round must now be decided exactly when a majority has a log; before, deciding nothing passed. The cases for learners and the lone store became cases that demand a majority | Yes |
| `store_damage.py` ignores the keys `recovered` and `lost`, and expects no fences after a restore | Yes. A start rewrites the first and a restore the second. A needless report of loss would still show, since it deletes the fences, which are compared. Fences that outlive a restore now fail | Yes |

### The drills' and the simulator's checks

For every scenario that could be written before, the checks are as strict or stricter. `every_alert_precise`, `untested_is_said`,
`watched_after_return` and two rules of `wire_is_whole` are new, and each has a case that breaks it. No limit changed.

The new excuses apply only to the new kinds of event. They have sound reasons, but three reach further than their cause:

- One `early_egress_copy`, on any switch at any time, excuses last-hop outcomes in the whole fabric for the whole run (`sees_last_hop`).
- One `host_firewall` anywhere removes the least number of probes that every upward fault must have hit (`few_replies`).
- One `mirror_mtu` anywhere allows that all extra copies were lost (`lost_at_worst`).

Two changes in `findings.py` pass or fail nothing, but flatter figures:

- `LATENESS` counts a fault that was **never** alerted as merely late, and so too a sound switch that reads `faulty`. Give "never" its own column.
- An alert is now scored for precision 10 s after it first named the fault, even if the fault had ended by then. Before, it was scored at the fault's end. Old and new figures do not compare exactly.

### The localizer's and analyzer's cases

| change | as strict? | justified? |
| --- | --- | --- |
| Overtaken replies no longer mean congestion | Yes, with `test_proof.py`: a full queue must be congestion and never page, with and without switch clocks, and random loss at the same rate must page. The inverted case itself shows little, since no prober sets `QUEUED` any more; that state and its comment in `messages.py` are left over | Yes. Hosts reorder too ([queues.md](queues.md)) |
| Every ToR of a pod loses alike: nobody is named, where both leaves were | **Half.** The old case demanded an answer that is wrong whenever the ToRs are at fault. But the new one asserts only silence. **No test asks for the `ambiguous_loss` notice, or that these switches are not healthy,** which is what `docs/outcomes.md` promises instead | Yes, and the document said so before. The price: a pod whose leaves all fail alike pages nobody |
| `test_background.py` | Stricter than `c402f64`, which had no such file. **Weaker than its earlier version** in two ways, given below | In part |
| `test_each_probe_is_told_of_once…` | **Weaker.** Exact equality with the lost probes became a range, since losses of one run now share a row. Repeats are still refused | By the new format, yes |

In `test_background.py`:

- The real localizer's alarms had to be between a third of the prediction and all of it. Now they need only be above none and under a bound that
  is 128 times one fault's chance. The factor-of-two case compares the arithmetic with a model that uses the same `probes_allowed`, so it tests
  the integration, not the localizer. A case in `test_proof.py` ties those lines to the real check within 2%, which makes up for much of that.
- The budget case now bounds pages only. False warnings, one in 37 days by [false-alarms.md](false-alarms.md), would fail its limit of a third a month.
- Its fleets have no full queues, and the one false page that was measured came on a ToR with one. **These tests passing does not show that the budget is kept.** The journal says so too.

Two hand-built cases in `test_proof.py` were given other probes after they were first written (`…is_named_whole`, `…named_from_that_end`).
Their assertions are unchanged. They show what the check does with those probes, not that the search would order them.

## The audit

**All three runs failed. Nothing was lost and no sound switch was named, but most faults were never alerted.**

### What is promised

1. Every probe gets one true, durable outcome within 10 s. Replays never repeat one, and lookups agree with the feed.
2. An alert names the right switch, and lists its probes, legs and boundaries. No single probe and no unmirrored switch raises one. Its kind, class, part and rate are the fault's.
3. Hosts, mirrors, garbage and routine work raise no switch alert.
4. One-way loss of 0.1% on a covered switch is alerted within 10 s, and what is unwatched or faulty is never healthy.
5. Alerts are ordered per switch, and an acknowledgement is made once and never lost.

[docs/promises.md](../docs/promises.md) adds that most switches read healthy, and do so 3 to 9 s after a gap; that an alert resolves within
60 s of its fault; that notices are timely and true; that maintenance holds an alert back; and that status, counters and status codes are right.

### Is the audit sound?

Yes. It imports nothing of hopsight, and its only change in this round is one more permitted reason, `hosts_not_probed`. Its limits: outcome times
are from one probe in 211, an alert's evidence passes if half is true, a tenth of answered probes may be undecided, and it kills processes but cuts no power.

### Results

`make audit` on 14 cores, each seed drawn at random and run once. Other work shared those cores, least so in the third run.

| | seed 85340, `297fac1` | seed 466511, `297fac1` | seed 181234, `d0a51d2` |
| --- | --- | --- | --- |
| the audit's checks broken | 10 | 7 | 9 |
| **1.** outcomes | held: 605 million, worst 5.8 s | held: 587 million, 6.9 s | held: 684 million, 6.3 s |
| **2.** false alerts | 0 of 30 | 0 of 19 | 0 of 14 |
| **2.** details | **broke:** a class, a kind | **broke:** a rate (the drill's check) | **broke:** no evidence |
| **3.** hosts | held | held | held |
| **4.** due faults: in time, late, never | **15, 8, 32** | **11, 7, 36** | **7, 7, 41** |
| **4.** unwatched or faulty, but healthy | none | none | none |
| **5.** order and acknowledgements | held | held | held |
| switches healthy, of 1,200: median, most | 0, 206 | 0, 28 | 0, 13 |
| readings that were blind, with no store or API node failed | 78 of 197 | 91 of 198 | 98 of 202 |

"Never" includes a fault that was due a page and got only a warning. With so few alerts and almost nothing healthy, what held of promises 2 to 4 was lightly tested.
In the third run the drill also found one of its own events, a maintenance, to have ended 1.1 s late.

**Lost data:** none. Every outcome and acknowledgement was there after everything was killed, and none came twice.

**Wrong answers:**

- Seed 181234: `leaf-10-6`'s update from `loss` to a critical `blackhole` **listed no probes**. The switch was right. `_tell_kind` in `alerting.py` copies the last event, which here was an acknowledgement, and those carry no probes.
- Seed 85340: loss on `leaf-0-6` was said to be in one class alone, wrongly; a black hole on `leaf-2-0` was called `loss`.
- Seed 466511: `tor-10-27` still read 0.11% after its loss had risen to 30%.
- Seed 85340: `link_shut` for `leaf-3-1` and `leaf-3-7`, with no link shut.
- Every run: 156 to 167 racks got `hosts_silent` without cause. Nearly all of them had a host that was off, for which the notice is `hosts_off`.

**Late or missing answers:**

- The faults above. Those that were late took 10.3 to 25.6 s.
- No alert that was judged resolved within 60 s of its fault's end; the soonest took 96 s.
- After everything was killed the first switch was healthy in 9.8 to 15.4 s, and half never were.
- Nine of the ten faults that look like the hosts' got no notice in time, nor did 1, 4 and 2 of the 8 routine conditions.
- After maintenance the alert came in 13.2 s, in 2.8 s, and never.

### Why, as far as was measured

The busy cores do not explain it all. In the third run the scheduler's counts showed **a localizer using 0.8 to 1.0 of a core in nearly every 10 s,
while waiting for one at most 2% of the time**. Often two did so at once. The system said that it was blind for much of each run, as it would if
the localizer's one thread could not keep up with 1,200 switches and this many faults. It was not profiled.

The probers also slowed themselves, to a median of 47 to 66% of their pace, and did wait for cores, up to 12% of the time. So did the lab, up to 24%.
That, and the blindness, may both be why switches read `too_few_probes`.

`hopsight compile` misses two kernels, `doubt._unexplained` and a second signature of `screen._add`. They were compiled in the first seconds of the first
and third runs. The second run had them cached, and did no better.

## After this check

Run by the localizer's author, so not an outside check. A pass now weighs for a limited time, a large fleet's suspects are weighed more cheaply,
and an update of an alert's kind lists its probes. Seed 937144, 14 cores, one run each:

| | the old localizer (0d2f195) | the new |
| --- | --- | --- |
| the audit's checks broken | 10 | 6 |
| due faults: in time, late, never | 26, 12, 13 | 20, 15, 16 |
| false alerts | 0 | 0 |
| the unwatched read healthy | yes | no |
| switches healthy, median | 19% | 9% |
| racks falsely called silent | 10 | 147 |
| the system's cores | 4.4 | 5.7 |

So at this size and load the new localizer is later than the old, and costs more. With the time limit alone, seed 498142 alerted 23 of 53.
A host is now called silent only if a copy showed that it was reached; the audit was not run again after that.
Three tests in `tests/topology/test_routes.py` changed after the review, to match the new choice of routes, and have not been reviewed.
