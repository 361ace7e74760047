# REST5: A flipped bit in etcd's own count or revision of a key is believed

- **State:** open
- **Kind:** false statement
- **Test:** `tests/ledger/test_damaged_answers.py::test_a_damaged_count_of_writes_is_not_believed`
- **Found by:** reading the code, while mending [REST4](REST4.md)

**How it shows.** With one store's answers altered in a test, a client takes a wrong count for the end of the alert feed. It has not been tried on a real database.

**Cause.** A feed's end is the number of times that a key was put, which etcd keeps beside the value, where no checksum of ours can cover it. The same holds for revisions, for a key that stays in order though it is damaged, and for a few short values, such as the archive's ID.
A damaged store may also judge a write's condition differently from the others.

**What limits it.** Running stores compare their contents each minute, and replace one that differs. The feeds' counters are rewritten at each event or seal.

**What would mend it.** Reading each answer from two stores, which would double the reads. That was not tried.
