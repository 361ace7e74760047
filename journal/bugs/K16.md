# K16: Among many faults, a sound leaf is paged as a black hole, and an alert lists others' probes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_old_leads.py`, and the whole days in `tests/lab/sim/days/test_days.py`

**How it showed.** A review listed wrong answers of old sweeps that nobody had traced. `production:3700000` and `9300000` to `9300015` were run again at `54d01da0`.

| seed | what was said |
| --- | --- |
| 9300008 | sound `leaf-0-0` got a critical page for a black hole. None of its 3 probes was its own. Just before the fix, so did `leaf-3-0` |
| 9300010 | a right alert for corruption listed 8 probes, of which the wire bore out 5. `production:65000039` was the same |
| 9300013 | a bad link's alert names only its spine: that is [N4](N4.md) |
| 3700000 | its false `out_of_service` was gone |

**Cause of the page.** A ToR that had just died was first suspected, and had no part in it. `leaf-2-0` was dead, and the full-size probes for its pod vanished after the spines.
The fix for [FAB10](FAB10.md) gives such probes to a switch below that has lately copied only small ones. It took any leaf of the plane, though a leaf gets no probe for another pod.
The listed paths went from `leaf-0-0` to `tor-2-0`, which no cable joins.

**Cause of the list.** Those probes were damaged by the named switch, and then dropped by their ToR. A probe counted as having gone all its way once it had entered its ToR.

**Fix.** A vanished probe counts for, and is put on, only a switch that lies above its rack (`evidence/full_size.py`). A damaged probe's way ends with its ToR's egress copy, where it makes one (`inference/listing.py`).
Without egress copies a listed probe may still have been dropped by its ToR afterwards; its damage is the named switch's all the same.

The false all-clear among the 64 seeds from 4500000 ([N325](N325.md)) was not sought again, nor were the borders of [MIL1](MIL1.md).
