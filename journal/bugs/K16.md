# K16: Among many faults, a sound leaf is paged as a ToR dies, and an alert lists others' probes

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_old_leads.py`

**How it shows.** A review listed wrong answers of old sweeps that nobody had traced. `production:3700000` and `9300000` to `9300015` were run again at `54d01da0`.

| seed | what is said |
| --- | --- |
| 9300008 | 0.4 s after `tor-0-0` dies, sound `leaf-0-0` gets a critical page for a black hole of 8%. None of its 3 probes is its own |
| 9300010 | a right alert for corruption lists 8 probes, of which the wire bears out 5 |
| 9300013 | a bad link's alert names only its spine, as in [N4](N4.md) |
| 3700000 | its false `out_of_service` is gone |

**Cause.** Not traced, and no mend was tried. The false all-clear among the 64 seeds from 4500000 ([N325](N325.md)) was not sought again, nor were the borders of [MIL1](MIL1.md).
