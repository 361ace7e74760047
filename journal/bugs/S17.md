# S17: A hole left by a file that was lost during its trimming cannot be closed

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/archive/test_retention.py::test_a_file_that_was_lost_halfway_through_its_trimming_can_be_put_back`

**Cause.** The file's entry was cut short to the seals already trimmed, and its name was worked out from that. So the hole named a file that never existed.

**Fix.** The entry keeps the position to which the file was written, and so its name. The feed and `query` read only its first part, since the next file holds the rest.

**Attacked.** Only read; nothing was found.
