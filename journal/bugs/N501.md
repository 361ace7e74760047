# N501: A webhook that answers 500 to everything for 30 s loses `alert.firing`

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_lost_pages.py::test_a_receiver_that_answers_500_to_everything_counts_as_failing_and_then_gets_every_event`
- **Found by:** a tester of the clients and connectors

**How it showed.** On real processes, 7 of 11 receivers that were down for 45 s got the acknowledgement of an alert, and never its firing.

**Cause.** After 30 s of 500s the firing was set aside and tried every 10 s, while the switch's next event was tried far more often. That one so got
through first, and the firing was dropped.

**Fix.** A switch's set-aside events are always tried just before its next one, and dropping one is logged. The test fails without the fix.

**Cost.** A receiver that fails gets more requests. One that comes back in the milliseconds between the two tries still misses the first event, and
hears of the alert from the second; nothing tells it from a receiver that cannot take the first.
