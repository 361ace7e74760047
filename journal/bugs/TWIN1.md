# TWIN1: Without IP-in-IP, a small fabric pages 1% loss of replies after 4 s

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_ecn.py::test_a_page_for_lost_replies_alone_lists_a_queue_with_wred[4]`

**How it showed.** That test had its page within 3 s until [routed controls](../no-tunnels.md) were added. The page is still within the promise's 10 s.

**Cause.** It takes 2.7 s to learn that no loopback returns, and a switch with few twins gets controls through them only after 40 losses (`Streams._through_twins`).

**Fix.** None tried.
