# S16: A store cannot rejoin without room for a second copy

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_passing_trouble.py::test_a_store_with_no_room_for_two_copies_rejoins`

**How it showed.** With 537 MB used of 700, a plain restart filled the disk, and the store had not returned after 60 s.

**Cause.** Its old copy stayed in `aside/` until the new one had caught up.

**Fix.** If the new copy would leave less than `min_free_mb`, the old one is deleted first. That is only after the others were compared and
have committed in a new term, so that a majority holds all of it; only if it is of their generation; and only if that makes enough room.

**Cost.** While such a store copies, it has no spare to offer if both other disks are lost.

**Measured.** On a real disk of 700 MB with 495 used, the store served again after 3.7 s.

**Attacked.** Only read; nothing was found.
