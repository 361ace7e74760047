# HID1: An alert can have the wrong kind

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[shut-link]`, `tests/lab/sim/test_unplaced_loss.py::test_a_dead_spine_that_comes_back_as_a_black_hole_is_not_cleared_without_ip_in_ip`
- **Found by:** [the checks for false statements](../false-statements.md), in tests that passed

**How it showed.** A spine that dropped everything on its way down, and still passed replies, was paged as `down`. Where no switch ends IP-in-IP, a dead spine that came back as a black hole for 30% of flows was still called `down` 10 s later.
Before the details were measured by experiments, random loss of 1% on a link was also paged as a black hole, and a leaf that dropped all on its way down paged a second time as `down`. Those two runs no longer say so; nothing was mended for them by name.

**Causes and fixes.**

- A first page said `down` if nothing had passed the switch since its last loss, which may be a few milliseconds. It now does so only if nothing has passed since the first loss that it lists. That replaced a narrower rule, about small packets.
- Without IP-in-IP no proof can follow a dead spine's return as a black hole, so nothing rewrote its alert. Five seconds after it forwards again, an alert that such losses keep open says just that, gives no rate, and lists the spine and its twins.
