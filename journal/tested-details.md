# Details that are tested before they are told

**Decision.** An alert names a link alone, calls a fault a black hole, or lowers its rate only after a test of what that excludes.
An update pages again only if it goes beyond what the alert had excluded. Each test is one function, beside the evidence that it reads.

## The problem

A detail was the best fit to the losses. Of 17 runs in which sweeps had found a wrong detail, a needless page or a late all-clear, all 17 still had one at `a1d2b46b`.

| detail | its test | bug |
| --- | --- | --- |
| one link | the links beside it were probed and spared, by the last 5 s of the log (`inference/beside.py`) | [DET1](bugs/DET1.md) |
| a black hole | more repeats died than chance takes of all that got there (`flows._is_beyond_chance`) | [TRU17](bugs/TRU17.md) |
| a lower rate | like probes lose less than they did (`Recount.is_as_before`) | [DET2](bugs/DET2.md) |
| growth | it lies outside the interval, causes and kinds that were open (`growth.py`) | [SRCH3](bugs/SRCH3.md) |
| the fault goes on | the losses are still like it once there are enough to tell (`Trial.mend_spell`) | [N966](bugs/N966.md) |

## What was measured

Sixteen of the 17 were run again on `a1d2b46b` with the mends as they then stood. Twelve no longer had the wrong detail, page or all-clear for which they were kept, nor another.
`real-gear:61000014` keeps its rate ([DET3](bugs/DET3.md)). `production:61000006` and `:61000035` lost their old errors and each had a new late all-clear; the first also had [DET4](bugs/DET4.md).
`bundles:62000016` lost its sound link with a later mend, in the 26 s that were run, and keeps its swinging rate ([ALR11](bugs/ALR11.md)).
Two runs had false `ambiguous_loss` notices that they had not had before, which were not traced: `loud:61000008` and `empty-racks:62000007`.

These seeds were used to find the causes, and a mend changes the rest of its run. **There is no comparison on unused seeds, and no mend was swept alone.**
Each has tests on built evidence that fail without it.
The old code's side of such a comparison was run: in 60 runs from seed 63200000, twelve each of `loud`, `production`, `real-gear` and `bundles`, and six each of `bonds` and `empty-racks`, nine had a needless page, two a vague kind, and none a wrong link, kind or rate by the checks.

**On unused seeds.** Of 68 runs at `fd35bc44` from seed 64200000, in `production`, `real-gear`, `beside-loud` and `flickering-mirrors`, three had a needless page, and none said anything else that is false.
Twenty-six of those in the first two campaigns were run again with the second fixes of DET1 and SRCH3, the retest of [FAB2](bugs/FAB2.md), and other changes of the same day. So no mend was measured alone.
Of 448 faults, 29 were late or missed before and 26 after, and no all-clear was late. Three runs then said something false: a warning for a sound leaf (`production:64200001`), a rate of a fifth (`real-gear:64200008`) and a needless page (`real-gear:64200012`).
The first two were new, and were not traced.

## What failed, and wrong guesses

- **One function that widens whatever is untested.** To drop a link is not to say less: a link is often named from its sound end. So an untested link stays, with the whole switch as a second cause. Class, size and direction had their tests already, in `extent.py`.
- **Deleting the rule that keeps a settled chip.** Its test gives a new owner evidence that only one link loses, and forbids narrowing all the same. The rule stays. Only one older rule went, the chance term for loud black holes.
- **Remembering which kinds no proof had ruled out.** On cut-through switches the first proof often holds no damaged probe, so `real-gear:61000014` still paged twice. Whether the loss has doubled needs no memory, and survives a takeover.
- **Listing routed probes before loopbacks, always.** The kind was read from the listed probes, so short outages became a black hole. It is now also read from all sure losses, and loopbacks give way only where a policer shows.
- **Leaving the ends of runs out of the losses that no copy places.** Its test passed without it, so it was taken back.
- **The first `link alone` update** moved the draws of a pinned simulation, which then named a sound ToR for two neighbours' losses. That hole was older, and is closed in `Events.keeps_to_link`.
