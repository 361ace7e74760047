# LEDG20: One slow store captures the nodes, though the other two are quick

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_repeats.py::test_an_answer_that_lost_to_its_repeat_draws_no_call_to_the_slow_store`, `tests/ledger/test_repeats.py::test_a_client_leaves_one_slow_store_though_it_has_had_only_slow_answers`
- **Found by:** an independent test of the fix of [MIL3](MIL3.md), which caused it. No release had it

**How it showed.** One store answered 0.7 s late, and another was paused for a second. Some nodes moved to the slow store and stayed there. Writes of labels took over 5 s, and `/status` was ready in 31% of readings.

**Cause.** Any answer made its store the preferred one, even one that had lost to its repeat. After three slow answers the client took the whole ledger for slow, repeated nothing, and so never heard from another store.

**Fix.** An answer that another has beaten or overtaken no longer chooses the store. While its answers are slow, a client [sends one call every 2 s to a second store too](../repeats.md#one-slow-store), and goes on with the quicker.

**Cost.** A ledger that is slow as a whole gets one more call from each process every 2 s. A node can stay at a slow store for 2 s for each other store that it has to try.
