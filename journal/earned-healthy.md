# What `healthy` has earned

A switch reads `healthy` only if its last 9 s of probes lost so few that the promised loss would do so once in 10,000 times, the promise's own `miss_chance`. It was once in 400.
The view says what that does not bound: one link, and the largest packets between switches. A notice's kind claims only what all of its causes share.
The price is that a large fleet must send over nine tenths of its plan, where seven tenths did.

## The problem

`HEALTHY_ODDS = 6` let a ToR pass on 6,250 probes, and 2,000 more for each loss. One of 900 faults at full size then read healthy when it was overdue ([FULL1](bugs/FULL1.md)), and so did a black hole in a sweep ([REG4](bugs/REG4.md)).
The `floor` ignored the losses, so a switch that lost 0.03% could be said to lose under 0.01%. The window was 9 s whatever `promise.seconds` said.

## The test

| lost | probes before | now: Poisson's upper limit at 1 in 10,000 |
| --- | --- | --- |
| 0 | 6,250 | 9,210 |
| 1 | 8,260 | 11,760 |
| 2 | 10,270 | 13,930 |
| each more | 2,010 more | 2,010 more, which is stricter than Poisson's limit from here on |

The plan gives 10,300 to 10,900. No rule can pass on fewer than 9,210, since a due fault then drops nothing at all more often than the promise allows.
The chance holds for each count. A test that a boost lengthens after each loss has several chances to pass, so by arithmetic the whole is about 1 to 2 in 10,000, if the search never suspects the switch. Marked watches, which go on until they pass, add to that.

| other ways | why not |
| --- | --- |
| one likelihood ratio with odds of 9.2 | it needs 11,500 clean probes, so the whole plan would never pass |
| 9,210 probes, and losses as before | free at the whole plan, but it errs once in 400 just when boosts are cut |
| a longer window | its oldest probes are already 10 s old when the view is last read |

## What it costs a large fleet

No run at full size was made for this. The figures are the share of sound switches that read `partial` in a simulated fabric of 200 racks with `larkfield-production`'s rates, noise and follow-up for each rack, one run each.
About 0.75% is racks that really lose. *Border* has a fault of 0.1% at one of 16 borders, which doubles the boosts.

| | whole plan | 96% of it | border |
| --- | --- | --- | --- |
| before | 0.7% | 1.5% at 70% | 0.8% |
| the new test alone, with a first boost of 2,575 | 7.5% | 9.8% | 26% |
| ... a loss filed by when it was sent, so that it leaves the window with its boost; boosts of 2,125 | 3.6% | | 30% |
| ... no top-up beyond a small margin; routes' boosts before top-ups | 1.7% | | 27% |
| ... follow-up of 28% of the baseline, not 20%; boosts of 2,575 | 1.8% | 2.8% | 10% |
| ... top-ups of up to 20%, not 12%, each as large as what its test lacks | 1.4% | 1.6% | 7% |
| ... a margin of two periods | 1.6% | | 3%; and 32% in a run whose border took 5 s to prove |
| ... on two other seeds, with 15% less follow-up for boosts | 2.1%, 1.3% | 2.9%, 3.8% | 21%, 20% |
| ... the same with boosts of 2,125 again, **which were kept** | 2.0%, 1.0% | 4.2%, 1.8% | 21%, 15% |

**A wrong guess:** that Larkfield's follow-up had grown with its share. There `max_rate` binds, and leaves 7.3 million a second. With so little, top-ups took the room of 40 to 75% of the first boosts, which find faults, and 3.5% read `partial`.
So boosts now come before top-ups, which cost no more `partial` and kept the boosts whole. And follow-up gets the room of the short zigzags that are shed: with a fifth more of it, 1.0% read `partial`, and 12 to 14% in the border's fault.

Follow-up grows from 138,000 to about 175,000 a second there, or by 1.8 million at Larkfield. The lean pace is 96%, and short zigzags go first, which saves a tenth of a prober's work.
**The runs that passed the acceptance checks at full size mostly had a pace of about 80%.** By arithmetic the new lean pace is 5 to 10% more work than that. A machine that lacks it reads `partial` at every ToR, and its prober stays near its limit, which may make pages later.

## What it costs a small one

With only the needed rate of large probes, `healthy` took 7.6 s after a start, and a tenth of a rack's hosts being off would have needed a marked watch for good. So half the needed rate again is now large, in place of small headroom.
That is half as many bytes again to racks, and a quarter more work on UDP. Loopbacks are as they were, since switches police them; their tests have room for two losses, where they had it for four.

## The other claims

| claim | now | cost |
| --- | --- | --- |
| a proved fault explains losses near it for 6 s after it has ended | a quiet one explains none once it has lost no marked probe for 2 s, nor those of these 2 s | a fault that is followed with few probes lapses by chance, for a moment |
| every link is bounded ([ALR9](bugs/ALR9.md)) | to its lower switch's floor times that switch's uplinks | that is 2.5 times what is due |
| packets of 1,400 bytes are tested above the ToRs ([B-V2](bugs/B-V2.md)) | 1,180 bytes, between any two switches | none in probes |
| a leaf above a ToR that loopbacks go round ([REA3](bugs/REA3.md)) | `masked` | its leaves, while a ToR loses over 1% |
| a mirror that has mended is sound ([N920](bugs/N920.md)) | not after a second gap in 9 s | a few seconds of `partial` after two gaps |
| `out_of_service` ([BRS2](bugs/BRS2.md), [NOT4](bugs/NOT4.md)) | `unreachable` | an empty rack's ToR without IP-in-IP no longer gets `decap_limited` |
| `ambiguous_loss` at a border or beside a dead switch ([L13](bugs/L13.md), [N325](bugs/N325.md)) | `prober_loss`, or no notice | two borders that really lose alike are told as the probers' loss, with both causes in the text |

## Sweeps

On 22 finished runs of eight campaigns, from seed 82500100, no switch read healthy falsely and no notice was false. Other wrong answers were: one false page (`bonds:82500100`), and wrong details or needless second pages in four runs.
Beside faults that no alert can name, more sound switches read `partial`: 55% and 47% in `blind-spots:82500100-82500101`, where 29% and 34% did at `ebbdb235`. In `beside-loud:82500102` it was 36% against 32%, and in `racked-probers:82500102` 9% against 10%.

## Rules that were folded or deleted

`coverage/` did not shrink: it has about 140 lines more than before. Its remaining one-case rules each have a fixed test that needs them, and deleting one would only make more switches healthy.

| what went | what covers its case |
| --- | --- |
| `SHARPNESS`, a factor fitted to 1 in 400 | Poisson's limit, in `loss_limit.py` |
| the busy prober's own window, and `excused()` | every test counts the probes just sent, and may end before one new loss |
| a top-up's spare, by what the baseline had; and its wait for a route's boost | each top-up is as large as what its test lacks |
| two shares of the plan, for busy and other probers | `KEPT_SHARE` |
| `losing_tops`, `_tors_cleared_unseen` and `is_disputed`, in two files | one `is_disputed`: a kind of probe overrules the other only if it is better placed |
| a border's `ambiguous_loss`, held back only once the probers had their notice | such loss is always the probers' notice |
| three passes over every cause, for each view | the causes are found once |
| two abstract bases, each with one subclass | their subclasses |

## Left over

- `inference/other_tops.py` does for quiet loss what `do_top_switches_lose_alike` does for loud loss. The two should be one; the older reads only half a second of probes, which is too few for quiet loss.

The new draws also showed that heavy loss of only full-size packets on a link to a ToR was missed in one run of four. That fault tied with its leaf, and was dropped before the leaf could get controls. It is now kept, and was paged within 2 s in 9 of 9 runs.
