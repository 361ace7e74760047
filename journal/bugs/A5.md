# A5: After 131,072 starts or topology changes no prober can start

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/prober/test_whole_probers.py::test_a_prober_still_starts_after_six_have_taken_up_a_new_topology_every_five_minutes_for_a_year`

**Cause.** A signed ID left 17 bits for the epoch, since each epoch had room for 2^24 batches.

**Fix.** From epoch 16,384 on, an epoch has 1,024 batches, which gives 1.9 billion: one for each second until 2085, as [S21](S21.md) needs.
Earlier epochs keep their IDs. A ledger that had got further goes on from the first ID above all that its long epochs could hold
(`epochs.LastEpoch`). An epoch that is used up keeps its fence until the next, so the change abandons no batch (`tests/prober/test_epochs.py`).
A drill on real processes, with epochs cut to 64 batches and every process killed once, kept every promise.

**Cost.** A prober takes an epoch every 1,024 batches, which holds its next commit up by five calls to the ledger. New IDs are above 2^60,
so a reader that kept them as floating-point numbers breaks. Nodes from before this change cannot run beside later ones.
A ledger that had already used all 131,072 has no IDs left: it stays readable, and its probers still cannot start.

**Attacked.** A ledger and archive from before the change were read, added to, queried and restored. An independent check of a drill's
record passed with IDs above 2^60. The console's scripts keep IDs as strings.
