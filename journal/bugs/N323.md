# N323: An etcd that hangs on a damaged database keeps the two sound stores out for minutes

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/store/test_one_damaged_disk.py::test_the_two_sound_stores_soon_serve_when_the_thirds_etcd_hangs_as_it_loads`
- **Found by:** a tester of the fixes for the stores

**How it showed.** On real stores, twice: after all had stopped, one flipped bit in the length of a lease's key cost 221 and 222 s without a ledger.
Nothing was lost.

**Cause.** etcd panics while it holds a lock, and then neither exits nor listens. It takes three timeouts, of 15, 30 and 60 s, to call that disk
damaged, and the sound partner's own timeouts void a round in between, so each wait is served twice.

**Fix.** A starter whose etcd has loaded no longer counts the time in which another's has not. One that has not loaded after 15 s, though its partner has, stands aside for 10 s if enough other
stores have a copy. It then reports as a damaged store does, so the others take its last entries and start. If they cannot, it is tried again with twice the patience, as before
(`::test_a_store_that_is_only_slow_to_load_is_tried_again_if_the_others_cannot_go_on_without_it`). The first test was seen to fail without the fix.

**Cost.** A guard's report has one more field. A slow store that turns out to be needed waits 10 s more, at most twice.
