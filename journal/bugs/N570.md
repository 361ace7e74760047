# N570: A damaged day folder in the archive stops every query, and archiving too if it is today's

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/ledger/test_damaged_day.py`
- **Found by:** a second look at [N513](N513.md)

**How it showed.** On a real ext4 with that folder's inode cleared, the archive could not be listed, and no file could be written for that day.

**Cause.** Listing failed with any folder. A file's name is agreed before it is written, so even the next day would not have helped, and the ledger would have filled.
On a bad sector, a file that could not be deleted also kept all later ones from expiring.

**Fix.** Listing passes over a damaged folder. A query that needs that day names the folder and exits 3, also without the ledger, until the day is past its retention.
A file that cannot be put in its place goes under `spare/`, by the same name, where readers and expiry look too. The tests failed without the fix, and the real ext4 was tried again.

**Cost.** The archive may have a folder `spare/`, whose files an older release takes for missing. Each expiry and listing makes one more call.
