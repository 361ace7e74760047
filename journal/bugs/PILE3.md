# PILE3: A ToR that ends no IP-in-IP is paged as a black hole for a few late replies

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** [the search](../false-pages.md) of piled-up trouble

**How it showed.** Its hosts were stalled, and its queue dropped 2%.

**Cause.** Late replies come alone, so each that was lost counted as a run's only reply being swallowed. Those that got through counted for nothing. Two such losses made the ToR nearly dead ([CORE3](CORE3.md)).

**Fix.** The swallowed replies must outnumber those that its leaves have lately copied.
