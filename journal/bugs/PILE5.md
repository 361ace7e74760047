# PILE5: A queue that has drained is paged for the late replies that it dropped

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** [the search](../false-pages.md) of piled-up trouble

**How it showed.** A leaf's queue was full now and then for 3 s, above stalled hosts. A second after that the leaf got a critical page for loss.

**Cause.** A late reply comes alone, so nothing shows that a queue took it. Its loss was told of seconds later, when long runs showed no queue.

**Fix.** Where a switch is known to have had a full queue, such losses prove no other fault of it.
