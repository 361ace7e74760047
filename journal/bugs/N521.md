# N521: With a slow Alertmanager, `HopsightBlind` pages while one api node sees, or again once it is over

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_restarted_peer.py::test_a_slow_peer_does_not_make_a_node_that_sees_seem_blind`, `tests/notify/test_restarted_peer.py::test_blindness_that_the_peer_holds_is_not_posted_again`
- **Found by:** a tester of the clients and connectors

**How it showed.** With one api node cut off and requests of 2.6 to 4 s, each of four Alertmanagers paged. And a slow node's last post once paged anew
after the resolution.

**Cause.** The 5 s between heartbeats began only after both requests, so the newest could be over 12 s old. A blind node posted its page every second
([N504](N504.md)).

**Fix.** The 5 s include the requests, and a blind node allows for the time that its own take. It does not post a page that the peer holds. Both tests
fail without the fix.

**Cost.** Where a request takes over 2.75 s, true blindness pages late, which is a bug of its own: [N645](N645.md).

**Attacked.** It still paged where only the node that saw had the slow path. So that node now dates its heartbeat ahead by the allowance, and the
blind one makes none. The test has both cases.

**Second reading.** That alone would page as a peer first turns slow, so the blind node keeps a small allowance of its own
(`test_the_last_heartbeat_before_the_peer_turned_slow_is_given_longer`).

**With all threads running** (`tests/notify/test_slow_peer.py`), it still paged as the path of just the node that saw turned slow. Such a node
now adds one heartbeat when its last is about to be too old. `test_a_slow_peer_does_not_make_a_node_that_sees_seem_blind` there fails without that.
