# WRG1: A faulty switch reads healthy where the news of its losses is lost

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unheard_losses.py`, `tests/localizer/test_unheard.py`

**How it showed.** In a reading of what `healthy` counts, for [FULL1](FULL1.md), and then in the simulator. Nearly every message between a prober and its analyzer was lost, late or repeated.
Two of four ToRs that lost 0.1% read healthy once overdue, for up to 5 s.

**Cause.** A prober counts its probes in one message. The news of a loss takes five, by way of an analyzer. So the losses went missing, and their probes still counted.

**Fix.** The prober's report also counts the lost probes that it sent again. Those that no analyzer has told of 1.5 s later count against their switches all the same (`bounds/unheard.py`).
Each counts as much as those that were told of there, so what a known fault explains still costs its neighbours little. No probe is added.

**Not covered.** A prober of 0.2.0 sends no such count. Nor are losses of the unmarked probes that a cell orders counted so.
