# PILE6: Sound ToRs are paged where no loopback gets to a leaf with a lossy mirror

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** [the search](../false-pages.md) of piled-up trouble

**How it showed.** One of the leaf's spines died, its link to the other was shut, and its mirror lost half. Two of its ToRs were paged.

**Cause.** As in [BRS3](BRS3.md): loopbacks were taken to be spared on the link to that leaf, though none was passing it.

**Fix.** That of BRS3 was not enough: once loopbacks passed again, they cleared the link of late replies that had been lost before. A reply now counts so only if it was sent after the leaf's mirror was measured again.
