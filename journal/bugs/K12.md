# K12: In the large audits, one fault in ten was alerted late, and too few switches read healthy

- **State:** open
- **Kind:** late or missed
- **Test:** none. It has shown only in audits of 1,200 switches or more on real processes, which need 20 to 32 idle cores

**How it showed.** In [the outside check](../promise-check.md#the-last-check), with policed mirrors and failing nodes. At `91ab07e6`, 48 of 54 faults were alerted in time at 12,000 switches, where five ToRs took 13 to 22 s; and 46 of 51 at 1,200, where 72% read healthy and one all-clear took 92 s. The audits' other failures are [OUT21](OUT21.md), [K10](K10.md) and [K11](K11.md). The promises from P51 on, which they hardly checked, now have [a record](../independent-record.md).

**Cause.** Not traced. Those runs need 20 and 32 idle cores, and have not been repeated, so it is not known whether this still shows. [N5](N5.md), [L15](L15.md) and [L16](L16.md) are alike, and smaller.

**At 0.3.0 it still shows, and fewer switches read healthy.** `crowded --seed 85703`, on an idle machine, had 47 of 55 faults in time, and one all-clear after 94 s. Six of the eight began while a prober lost 0.2% or in the 2 s before, and five of those had a warning first.
The median reading was 19% healthy. Most of the rest were `loss_not_located` while that prober lost, and `too_few_probes` for up to 10 s after each failure that left one prober. It then sent 42 to 82% of its plan, and `healthy` now takes about 96%.
Once nodes had stopped failing, 93% read healthy. No bisection was made, so the stricter rule is only the likely cause of the fall from 72%.
