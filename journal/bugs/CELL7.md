# CELL7: While machines keep failing at full size, a few quiet faults are paged late

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** none. It has shown only at full size on a full machine: `benchmarks/cell_owners.py` on `larkfield-production`
- **Known issue:** At 12,000 switches on a full machine, with an analyzer's machine failing every 19 s, up to 4 faults in 249 are not paged in 10 s.

**How it showed.** Three runs paged 249, 248 and 245 of 249 in time. The faults that began under a failing owner were all in time.

**Cause, in part.** A paused or cut-off analyzer holds up the whole fleet's evidence for 1 to 2.5 s, on top of a slow start where probers are short of CPU. [The journal](../cell-ownership.md#where-a-failure-loses-its-seconds) has the rest.

**Fix.** [CELL6](CELL6.md) was mended after those runs, and they were not repeated then.
[A later run](../rounds.md#owners-failing-at-full-size) paged 304 of 306 in time, and resolved three alerts up to 6 s late.
