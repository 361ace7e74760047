# PILE8: A switch that is off is paged as down for what its unlisted twin eats

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** [the search](../false-pages.md) of piled-up trouble

**How it showed.** A spine that the topology lacked black-holed 90% with its copies, just as a listed spine of its plane was switched off.

**Cause.** Loopbacks die on their way to the listed spine, and as many routed probes vanish after the border as its death would take. Only the replies, which go round it, differ.

**Fix.** A switch is not called dead while replies go round it: no reply dies on the links up to it, which stopped loopbacks when those from above did (`inference/stopped.py`).
A dead one's links read so only for a moment, so that is a wait and no verdict. A border is exempt: behind policed mirrors a dead one waited for ever.

**Not covered.** An unlisted twin that eats the replies too. Then all dies just as if the listed one were dead, and [no design can decide](../../docs/outcomes.md#what-no-design-can-decide) loss at a switch that the topology lacks.
