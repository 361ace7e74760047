# K11: In the large audits, three due notices and one alert never came

- **State:** open
- **Kind:** late or missed
- **Test:** none. It has shown only in audits of 1,200 switches or more on real processes, which need 20 to 32 idle cores

**How it showed.** In [the outside check](../promise-check.md#the-last-check), with policed mirrors and failing nodes. At `91ab07e6`, `larkfield --seed 9970` lacked one notice and the alert for a host's faulty port, and a maintenance began 2.9 s late as the stores' leader was cut off. `crowded --seed 9971` lacked two notices.

**Cause.** Not traced. Those runs need 20 and 32 idle cores, and have not been repeated, so it is not known whether this still shows. [N5](N5.md), [L15](L15.md) and [L16](L16.md) are alike, and smaller.

**At 0.3.0,** at 1,200 switches, no notice was missing on an idle machine (`crowded --seed 85703`), and one was on a busy one (85701). The host's port had no alert in either; in the first its fault harmed no probe.
