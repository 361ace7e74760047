# PILE7: A leaf's alert for a dead link gains a sound link

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** the tests' simulations on another seed

**How it showed.** The link from a ToR was dead, and its rack went down. After 14 s the alert also named the leaf's link to another ToR.

**Cause.** Loopbacks that came by the dead link were to leave by the other. A port that eats them as they leave gives the same copies, and a fault of one port needed no control on the switch's other side.

**Fix.** What vanished on a dead link is no evidence against another port.
