# PILE2: A ToR that ends no IP-in-IP is paged for the replies that one of its leaves eats

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** [the search](../false-pages.md) of piled-up trouble

**How it showed.** A leaf black-holed 90% with its copies, above a stalled rack. The ToR was paged for 31%.

**Cause.** No copy shows which uplink such a reply took, so each death was shared among all three, on which loopbacks die anyway. Late replies are not among those expected, so that was enough for all three to read dead.

**Fix.** An uplink that copies show to carry more replies than are guessed to die on it is not dead (`evidence/crossed.py`).
