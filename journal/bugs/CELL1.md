# CELL1: Under policed mirrors, several cells miss faults that one cell finds

- **State:** open
- **Kind:** late or missed
- **Test:** none yet. At 40392fce, `hopsight sweep replay production/cells-1:7800013` shows it
- **Known issue:** Where mirrors are policed, a fabric of several cells misses quiet faults that one cell finds.

**How it showed.** Every mirror is policed at 20,000 copies a second. Four faults of 0.1% that one cell alerted in 3 to 8 s never got their alert with six cells.
In the first 12 s, of three such faults one was paged; without the policers, all three were, within 3.3 s.

**Likely cause, not proved.** Each cell's `search/room.py` plans for the whole of a policer's limit, though every cell's probes cross the spines and borders.
Together they overrun those mirrors. Giving each cell the whole allowance of marked probes did not help: none of the three was paged.

**Not tried.** Dividing the limits above the pods among the cells that have trials open.
