# PILE8: A switch that is off is paged as down for what its unlisted twin eats

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** [the search](../false-pages.md) of piled-up trouble

**How it showed.** A spine that the topology lacked black-holed 90% with its copies, just as a listed spine of its plane was switched off.

**Cause.** Loopbacks die on their way to the listed spine, and as many routed probes vanish after the border as its death would take. Only the replies, which go round it, differ.

**Fix.** A switch counts as off while replies are seen to avoid each of its links from below, and it has several (`inference/stopped.py`).

**An attempt that failed.** To let one such link do. That hid a dead spine: [RIP6](RIP6.md).
