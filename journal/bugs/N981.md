# N981: Two bad links of a spine page again with nothing changed

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Known issue:** Two bad links of one switch can be told as the whole switch, then as one link, then as both, and each widening pages again.

**How it showed.** Once, on real processes, with 4 pods, `spine_chips: 2` and `cell_size: 1`. spine-0-0 lost 1% from leaf-2-0, and from second 16 also from leaf-3-0, just as analyzer-0 was killed.

| second | the alert | page |
| --- | --- | --- |
| 1 | the link with leaf-2-0 | 1 |
| 19 | the whole switch, 0.72% | 2, acknowledged |
| 46, after all analyzers were restarted and tor-3-0 died at 41 | only the link with leaf-3-0 | 2 |
| 47 | both links | 3 |
| 77 | both links, and the whole switch at 0.5% | 4 |

Pages 3 and 4 were for nothing, and the events at 19, 46 and 77 had a wrong place. After a restore it said both links, and kept to that.

**Cause.** Not traced; 13 simulated runs of such links, with restarts, did not show it. The two links were half of the spine's downlinks, which is the most that
`inference/several_links.py` tells from the whole. `growth.py` pages for a second part even just after the whole switch was named, since that may be a new cable;
to excuse it there would lose that page.
