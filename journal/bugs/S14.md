# S14: A reader with a cursor from before a restore silently skips

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_after_a_loss.py::test_after_a_restore_every_reader_writer_and_receiver_is_told`

**How it showed.** After a restore a reader got 5 of 15 new batches and 1 of 3 new alerts, with no error.

**Cause.** A cursor was a bare position, and a ledger that goes back uses positions again.

**Fix.** Before they serve after any loss of their quorum, the stores begin a generation and record where each feed ended
(`ledger/lineage.py`, `rollback.note_recovery`). A noted loss begins one too. A cursor names its generation and up to three before it.
It is refused with 410 and `went_back` if it lies beyond what the ledger kept of that generation, if the generation itself is lost,
or if a loss was noted since. This needs no witness, so it holds when every node was restarted (`test_a_loss_that_no_node_saw…`), and a
plain outage disturbs no reader. `tests/ledger/test_lineage.py` tries it on random trees of rollbacks. The refusal says where to go on.

Writers carry the generation too: an acknowledgement is appended only in the generation in which its alert was read, and may give the
`at` of the event seen; a maintenance `as_of` from another generation undoes nothing that this one wrote; a webhook's claim holds for one generation.

**Checked under load** by `benchmarks/going_back.py`: two restores and a loss of two disks, with faults coming and going. In one run each of six
readers was told three times, and none silently missed or repeated any of 30 alert events or 467 batches. The webhook missed nothing, it and
Alertmanager ended with the ledger's open alerts, and none of 7,763,493 probes on the wire shared an ID.

**Cost.** Cursors are strings of up to 131 characters; the old numbers stay good. Each transaction reads one more key, and each page of
outcomes costs one more read. A watch is now only the cue for a read, since what it tells may be of a lost generation. So an alert reaches
a follower one read later, and waits for that read to move on if its store is paused.

**Limits.** A reader that had not yet read the lost writes is told only if some node noticed the loss. An acknowledgement that
gives `seq` without `at` is [now refused](LEDG7.md).

**Attacked.** An api node was paused, with a long poll on each feed, across two restores some seconds apart: both polls got 410 with the
right `went_back`. Two outages that lost nothing gave no 410 and noted no loss. Cursors from an older ledger stayed good. A flipped bit in a
generation broke it: see [N100](N100.md). Steps of the clock were only reasoned about.
