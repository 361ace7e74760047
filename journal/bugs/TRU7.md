# TRU7: An alert goes on naming one class while another loses enough for a page

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_two_classes.py`

**How it showed.** A leaf lost 10% in the storage class, and later 0.3% in the default one. For 21 s its alert still said "in the storage class".

**Cause.** A class counted as spared if it lost under a twentieth as much.

**Fix.** The other classes' lone losses at the switch are also counted by themselves, over 5 s. From 0.03%, and beyond any one neighbour's, no class is named. Four runs with 0.1 to 0.3% were updated after 4.3 to 9.7 s.
They did not page anew, since each alert had named no class within the last 30 s. An alert for one link or chip is not helped, nor is a second fault that takes whole runs.
