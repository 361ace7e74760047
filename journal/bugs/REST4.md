# REST4: One flipped bit in a maintenance record crashes every localizer

- **State:** fixed
- **Kind:** crash
- **Test:** `tests/ledger/test_damaged_answers.py`
- **Found by:** an independent test of damaged disks

**How it showed.** A bit was flipped in one running store's database. Every localizer crashed, and again at each restart, and a page came after 39 s.

**Cause.** The record was JSON with no checksum, and the parser's error ended the node. So were a webhook's position, the routing labels and the note of a loss.
Nor had the trimmed position a checksum, or the nodes' addresses. And a compressed record that failed its checksum was refused, but read from the same store again.

**Fix.**
- Records in plain JSON, and the trimmed position, have a checksum that earlier releases pass over. Every answer is checked for those, and for keys that are out of order or range. For a damaged one the next store is asked.
- Whatever cannot be decoded is refused as the ledger's absence is. Calls then pass over that store for 90 s, so the next try reads a sound copy.
- An address cannot have a checksum, since earlier releases would connect to it. A changed list of them is compared with another store's.
- Seals are trimmed only if their entries in the order exist, so a damaged hint leaves no entry behind.

Checking each compressed record in the answer would have hidden that one failed try, but would decompress every seal twice.

**Cost.** 23 bytes for each such record, a pass over each answer's keys, and one more read when a node joins or moves. A record that an earlier release wrote is believed if it still parses. [REST5](REST5.md) is what remains.
