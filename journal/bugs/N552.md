# N552: A page never gets its turn behind its own switch's hopeless events, if their 500s are slow

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_so_it_has_behind_its_own_switchs_hopeless_events_though_they_are_slow_to_fail`
- **Found by:** a tester of the clients, trying the fix of [N549](N549.md)

**How it showed.** Three old events each took 3.5 s to fail. With other events every 7 s, the switch's new `firing` was not once tried in 120 s (P34).

**Cause.** Each of its turns began with all three, and a new event always cut it short.

**Fix.** After a turn that was cut short, those that have had their last tries do not lead the next.

**Cost.** If the receiver is mended just then, those old events come after the page, as `history.*`.

With the fix the tester's page came after 93 s. In that one run its two controls took 49 and 69 s, against 9 to 49 s before.
