# N101: A reader or an archiver that is behind on large seals never catches up

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_passing_trouble.py::test_a_backlog_of_large_seals_is_read_and_archived_over_a_slow_line`

**How it showed.** With 70 seals of 200 KB waiting, and a line of 100 Mbit/s to the stores, every page of the feed failed with "no quorum".
It was looked for after a drill on starved cores, in which both archivers failed so for 100 s while the probers could write.
That drill's seals were not kept, so it is not known to have had this cause.

**Cause.** Seals were read 64 at a time, and no try of a call lasts over 0.8 s. Each new attempt asked for the same again.

**Fix.** The first read takes 8, and each later one about a megabyte, going by the last. After a read that fails, it goes on with two at a time.

**Cost.** One more read for a page of over 8 seals. If the quorum is lost in the middle of a page, that is said 2 s later.
