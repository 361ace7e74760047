# REST5: A flipped bit in etcd's own count or revision of a key is believed

- **State:** partly fixed
- **Kind:** false statement
- **Test:** `tests/ledger/test_damaged_answers.py::test_a_damaged_count_of_writes_is_not_believed`
- **Found by:** reading the code, while mending [REST4](REST4.md)

**How it shows.** With one store's answers altered in a test, a client takes a wrong count for the end of the alert feed. It has not been tried on a real database.

**Cause.** A feed's end is the number of times that a key was put, which etcd keeps beside the value, where no checksum of ours can cover it. The same holds for revisions, for a key that stays in order though it is damaged, and for a few short values, such as the archive's ID.
A damaged store may also judge a write's condition differently from the others.

**What limits it.** Running stores compare their contents each minute, and replace one that differs. The feeds' counters are rewritten at each event or seal.

**Fix, for the alert feed.** Its counter's value now holds the count too, and an answer in which the two differ is read from another store. An earlier release writes no value, and is believed as before.

**What is left.** The other counts and the revisions. A seal's writer does not know its position, so that counter cannot hold it. Reading each answer from two stores would double the reads, and was not tried. `tests/known_failures/REST5.txt` has the test.
