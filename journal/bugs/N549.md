# N549: A webhook's page that was set aside is not tried again while another switch's hopeless events take its turn

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/notify/test_awkward_receivers.py::test_a_page_that_was_set_aside_has_its_turn_beside_another_switchs_hopeless_events_and_steady_news`
- **Found by:** a tester of the clients, trying the fix of [N640](N640.md)

**How it showed.** A receiver answered 500 for good to three events of one switch, and for two minutes to another's page. With other events every 7 s, that page came 196 and 224 s
after the receiver was mended, and only once the other events had stopped (P34).

**Cause.** An event's turn begins with one more try of its switch's earlier ones. Each of those used up the 10 s between turns, and any new event began the turn afresh, so it never ended.

**Fix.** The earlier events are part of one turn, sent back to back. A turn that a new event cuts short is over.

**Cost.** A receiver that crashes for good on *n* events of one switch gets up to *n* requests in 10 s from each api node, not one.

With the fix, the tester's script had the page accepted after 13 s.
