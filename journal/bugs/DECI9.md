# DECI9: A new topology dropped a prober's counts

- **State:** fixed
- **Kind:** too vague
- **Test:** `tests/prober/test_counted_rounds.py`
- **Found by:** a review of the code; it was not seen on real processes

**How it showed.** By reading, hosts above the racks lost over half of their rounds with a change every 2 s. The count of repeated losses was dropped too, which `healthy` relies on.

**Cause.** Three parts of the prober were made anew with no `take_over`, and the pacer kept its first lean pace.

**Fix.** They take over their counts and the rounds that are still to be counted, and the pacer gets the new lean pace.

**Cost.** None.
