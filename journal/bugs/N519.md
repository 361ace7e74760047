# N519: A webhook that is down with slow 500s loses `alert.firing`

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_awkward_receivers.py::test_a_receiver_that_is_down_with_slow_500s_gets_every_event_whenever_it_comes_back`, and in that file `test_one_that_is_down_for_over_ten_minutes_gets_every_event_in_order`, `test_an_event_that_was_overtaken_as_the_receiver_came_back_is_not_lost`, `test_news_of_the_ledger_outlasts_a_receiver_that_is_down_for_over_a_day`
- **Found by:** a tester of the clients and connectors

**How it showed.** Of 15 receivers whose 500s took 3 s, for 42 to 59 s, 8 got an alert's acknowledgement or resolution and never its firing.

**Cause.** After 30 s the firing was set aside ([N501](N501.md)). A receiver that came back during a try of it then took the next event first.

**Fix.** The event that was accepted last is repeated, to learn whether the receiver is up. Only if it is, and the new event still gets 500, is that
one set aside. The test fails without the fix.

**Cost.** A receiver may see one more repeat. One that crashes on an event and on every repeat has the later events held back for 10 minutes. A
webhook's record in the ledger has two new fields.

**Attacked.** A second tester's receivers had two backends that came back one by one, and 3 of 6 lost the firing: one 500 after an accepted repeat
counted as a rejection. Now it takes six, and the 30 s begin again if a repeat had failed too
(`test_a_receiver_whose_two_backends_come_back_one_by_one_gets_everything`). That was not rerun on real processes.

**Second reading.** A receiver that always answered the repeat with 429 or 503 would have been sent nothing else. Repeats now end after 10 minutes
whatever it answers (`test_and_so_does_one_that_is_always_too_busy_for_a_repeat`).

**Second fix.** With nothing to repeat, after those 10 minutes, or at a receiver that answers repeats without its backend, an event was still lost.
So was one that waited for a day or behind 100 others, and `ledger.recovered` after 1.5 s of 500s or 404s. Now nothing is given up for 500s until the
receiver has accepted a new event and refused this one six more times (`notify/set_aside.py`). An event in doubt holds back its own switch's later
events, and no others. An acknowledgement holds back nothing. What is overtaken comes late ([N640](N640.md), [N810](N810.md)). News of the ledger is put off, not
dropped. The tests fail without the fix.

**Seen from outside.** Before that fix, three of three receivers that answered repeats with 200, and new events with 500 for about a minute, lost a
firing on real processes.

**Its cost.** A receiver that crashes on one event, and has nothing that it takes again, gets that switch's later events only a minute after it has
accepted another switch's; it counts as failing until then. One that knows only alerts is sent the news every 10 s until a minute after its next
alert. With 10,000 events aside, the feed waits. A webhook's record has new fields, which an older api node cannot read while an event is aside.
