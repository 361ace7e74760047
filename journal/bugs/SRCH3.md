# SRCH3: A fault that has not grown pages a second time

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_growth.py::test_a_rate_that_rises_only_since_large_probes_are_now_sent_does_not_page`, `tests/lab/sim/test_swept_seeds.py`, `tests/lab/sim/test_cut_seeds.py`

**How it showed.** The new check `growth_true` failed in 6 of 100 runs of the wider search. Each such page also voids the acknowledgement.

**Cause.** `growth.py` cannot tell a correction from growth. In `empty-racks:62000005` a first page gave 0.3% for 4.2%, with an interval up to 4.1%. In `:62000007` a dead ToR was first called a loss of 49.98%, just under the half from which `down` is only a new name. In `probing-rules:62000007` a loss of 85% became a `blackhole` after 15 s ([TRU17](TRU17.md)).

**Fix.** Only what an alert had excluded counts as growth.

- A rise is measured from a quarter of the interval's top, if that is above the estimate. The interval of a switch that passes nothing reaches 100%.
- `down` is a new name in the first 10 s if the interval reached a half.
- Corruption or a black hole is named only when it makes up most of the loss. So unless that has doubled, it is a new name for the old fault. A black hole still pages if repeats had ruled one out.
- A link that listed its whole switch as a cause may become that.

The three seeds then paged once, as did `production:61000041`. Drills and pinned simulations now check `growth_true` too.

**Second fix.** That first rule also silenced corruption which took the place of as much plain loss. Corruption is now a new name only if the first page's proof held damaged probes, or if no listed damaged probe got to its end, as with bit errors.
A loss of over half whose interval reached 90% may become a black hole without a page (`real-gear:64200008`).

**Third fix: short outages.** At full size, 1% in outages of 2 ms paged again in two runs of three. Those runs' events were not kept, so the cause is inferred from 224 such faults on 48 ToRs, by the rules for a large fleet.
None paged twice there, but their rates read from 0.16% to 2.3%, which is fourteen times apart, and the lowest gave an interval that ended at 0.26%. Each lost run had counted as a sample, though one outage takes dozens.

- The interval for outages is now that of the number of moments in which runs were lost (`inference/undercount.py`).
- A rise of ten times pages only if the new interval begins 1.5 times above the old one's end. One of forty times always does.

`loud:65000000` (outages) and `production:65000005` (two rates from five or six losses) then paged once. The cost: outages that truly grow ten to forty times may update their alert without a page. It was not run again at full size.

**What is left.**

- Bit errors that are first measured on small probes read ten times higher once large ones are sent, and page again (`real-gear:63200000`).
- A first rate can be far too low if its count began well before a loud fault (`production:64400126`, `:65000019`, `real-gear:65000014`).
- Outages both ways can first be told as one way, and page again for their scope (`production:65000013`).
- A whole switch's fault can be told as one link, and page again as it widens (`real-gear:64200012` and `:64200015` at `fd35bc44`).
- A page for a link *or* its switch becomes the switch without a page, and `growth_is_said` excuses that. Without the excuse it would demand the page that `growth_true` forbids. It was needed in one of 63 runs, `production:64200002`.

**Since details are [measured](../arms.md).** A rate is that of the latest steady spell, a rise is compared arm by arm, and a rate that may lack losses is told as a least value, from which nothing grows. A direction or a lone link is said only once the others were spared. The three expected failures pass. The other seeds above were not run again.
