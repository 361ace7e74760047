# N521: With a slow Alertmanager, `HopsightBlind` pages while one api node sees, or again once it is over

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/console/notify/test_slow_peer.py`, `tests/console/notify/test_restarted_peer.py::test_blindness_that_the_peer_holds_is_not_posted_again`
- **Found by:** a tester of the clients and connectors

**How it showed.** With one api node cut off and requests of 2.6 to 4 s, each of four Alertmanagers paged. And a slow node's last post once paged anew
after the resolution.

**Cause.** The 5 s between heartbeats began only after both requests, so the newest could be over 12 s old. A blind node posted its page every second
([N504](N504.md)).

**An attempt that failed.** Both nodes allowed for the time that their requests took. That ended the false page, but true blindness then paged after
up to 25 s, where P31 says 12.

**Fix.** A node that sees posts its heartbeat every 0.75 s, and a blind one reads the peer as often. Neither waits for its last request, so with
requests of up to 5 s the newest heartbeat that a node knows of is under 12 s old. The page is sent at 12 s, if a reading was begun late enough to show
a newer heartbeat. It is not posted again unless a later reading lacks it. After a spell in which the peer did not answer, the first readings do not
count, since a node that sees was shut out too. The tests fail without the fix.

**Cost.** Each api node makes four more requests to each Alertmanager every 3 s. A page that is due when the peer comes back waits about 2 s more.
Where the peer's clock is wrong by seconds and it is also slow, heartbeats are dated only to within one request.

**Tests replaced.** Three tests ran the steps of one node in one thread, and one of them required a late page. Their cases now run with all of both
nodes' threads on a made-up clock, and the page must also be on time at a slow peer.
