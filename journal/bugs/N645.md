# N645: At a slow Alertmanager, `HopsightBlind` is late

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/notify/test_slow_peer.py::test_the_page_goes_out_on_time_at_a_slow_peer`
- **Found by:** a reading of the fix of [N521](N521.md) against P31
- **Known issue:** If each request to an Alertmanager takes seconds, the api nodes send it `HopsightBlind` after up to 27 s, not 12. Give them a second Alertmanager that answers quickly.

**Cause.** A node that is cut off knows that another sees only by its heartbeat at the peer. A node makes one request at a time, so at a slow peer its
heartbeats are far apart, and are dated ahead to prevent a false page. The page also waits for the node's own requests. And a node that was cut off
can page a second or two early, before the last heartbeat of the other has landed.

**An attempt that failed.** Each node posted a heartbeat, or read the peer, every 0.75 s without waiting for answers. That paged at 12 s with requests
of up to 5 s, on real processes too. But a peer that is slow because it is busy, or is limited to a request or two a second, was swamped and got no
`SwitchFault` at all. That is worse, so it was undone. `test_a_peer_that_serves_one_request_at_a_time_is_not_given_more_than_it_can_take` fails with it.

**Left to try.** A heartbeat for each node, which it takes back with one request as it goes blind; then one reading, and the page by a timer. That adds
no steady load. It would still be late if the last node that saw is killed.
Every node would have to hold one at all times, not only at a slow peer: otherwise a page by the timer is false when the peer turns slow for a node that
sees, just as another goes blind.
