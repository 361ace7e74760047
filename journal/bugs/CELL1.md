# CELL1: Under policed mirrors, several cells miss faults that one cell finds

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_crowding.py::test_a_cell_leaves_room_at_the_policed_mirror_of_another_cells_suspect`; what is left: `tests/lab/sim/test_quiet_loss_still_missed.py::test_a_fabric_of_several_cells_pages_in_time_under_policed_mirrors`
- **Known issue:** Where mirrors are policed, a fabric of several cells misses quiet faults that one cell finds.

**How it showed.** Every mirror is policed at 20,000 copies a second. Four faults of 0.1% that one cell alerted in 3 to 8 s never got their alert with six cells.
In the first 12 s, of three such faults one was paged; without the policers, all three were, within 3.3 s.

**Likely cause, not proved.** Each cell's `search/room.py` plans for the whole of a policer's limit, though every cell's probes cross the spines and borders.
Together they overrun those mirrors. Giving each cell the whole allowance of marked probes did not help: none of the three was paged.

**Fix.** Cells tell each other which switches they are trying, and each takes only 15% of the policed mirror of another's suspect.
In that seed's first faults, cells then had 4 of 5 in time, as one cell had. Just before the fix, three whole days had 27 of 46 in time with cells, and 35 with one.
With it, `production/cells-1:7800018` still had only 7 of 15 in time.
At c68e358b that seed had 7 of 16 in time with cells, and 7 of 16 with one cell, though not the same ones. One seed does not show that the two are now alike.

**Since [policers' drops are no evidence](../scarce-probes.md).** Five waves of faults from those two seeds have 18 due faults. With cells 10 are in time, against 7 before; with one cell 12, against 13.
The gap is now within chance, but 18 faults do not show that it has closed.

**At 148eb055 the gap was still there.** On seeds 9500000-5 of `production`, one cell paged 88 of 102 faults in time and `cells-1` 81. Five of the nine that only cells missed were in the two runs with every mirror policed.

**A wrong guess: that the probers' cut was the cause.** In a wave of faults, the cells of a small fabric together order about twice the allowance, and a prober cuts all of a cell's streams alike:
in one run the greediest cell kept 19 to 29% at the median. So every cell's quiet suspicions were made to give way to any cell's suspects. On the first waves of ten seeds that paged 48 of 63 in time,
against 51 without it, and it was taken back. The commit is "Let every cell's quiet suspicions give way to any cell's suspects".
On the six of those seeds that were new (9500010-5), cells and one cell both paged 28 of 33.

**Since [shadows](../shadows.md)** the gap is wider. Cells now send them too, which has not closed it: [that file](../shadows.md#several-cells-still-miss-what-one-finds) has the figures and two attempts. While only one cell sent them, in the expected failure's three seeds, several cells paged none of six faults, and one cell paged four; with a later mend, it paged the other two as well.

A sighted switch now comes before another cell's suspect at that one's mirror. On six unused seeds that paged 3 faults of 12 in time, against 1.
