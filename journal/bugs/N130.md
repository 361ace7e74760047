# N130: The advice can be to give up the sound store and go on from the damaged one

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/ledger/store/test_store_rules.py::test_the_advice_is_not_to_go_on_from_a_store_with_a_bad_record`

**How it showed.** In a review of [N103](N103.md), on hand-built reports, not on real stores. `a` is sound, `b` reports a record that fails its checksum,
their logs end alike, and `c` has no copy. No round starts, and the advice is to go on from `b`. Once `a` and `c` are given up, as it says, the rules
start `a` on an empty copy, which it fills from `b`.

**Cause.** `advice.why_waiting` kept the newest log, and among equals the last name. It did not look at `has_bad_record`.

**Fix.** A store with no bad record is preferred, even if its log is shorter. Where no checksum tells the two apart, the advice is still a guess, and a backup is safer.
