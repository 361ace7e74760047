# N323: An etcd that hangs on a damaged database keeps the two sound stores out for minutes

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/ledger/test_one_damaged_disk.py::test_the_two_sound_stores_soon_serve_when_the_thirds_etcd_hangs_as_it_loads`
- **Found by:** a tester of the fixes for the stores
- **Known issue:** After all stores have stopped, some damage to one store's database can keep hopsight blind for about four minutes; it then recovers by itself.

**How it showed.** On real stores, twice: after all had stopped, one flipped bit in the length of a lease's key cost 221 and 222 s without a ledger.
Nothing was lost.

**Cause.** etcd panics while it holds a lock, and then neither exits nor listens. It takes three timeouts, of 15, 30 and 60 s, to call that disk
damaged, and the sound partner's own timeouts void a round in between, so each wait is served twice.

**Tried.** Nothing yet. A partner that has loaded could wait without timing out, which would halve the time. Calling a disk damaged at once if its
etcd uses no CPU would take a slow disk for a damaged one.
