# TWIN1: Without IP-in-IP, a small fabric pages 1% loss of replies after 4 s

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_ecn.py::test_a_page_for_lost_replies_alone_lists_a_queue_with_wred[4]`

**How it showed.** That test had its page within 3 s until [routed controls](../no-tunnels.md) were added. The page is still within the promise's 10 s.

**Cause.** It takes 2.7 s to learn that no loopback returns, and a switch with few twins gets controls through them only after 40 losses (`Streams._through_twins`).

**Fix.** It gets them after 8 losses, and as soon as no loopback has passed its neighbours for 0.6 s. That test's page now comes after 2.0 s, where it took 4.0.
The lower count alone gave 3.8 s there, and 2.0 to 2.5 s on three unused seeds, which with both changes take 1.2 to 1.7 s.
