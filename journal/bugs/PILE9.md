# PILE9: A spine whose queue drops most of what meets it is paged for quiet loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_piled_up_trouble.py`
- **Found by:** [the search](../false-pages.md) of piled-up trouble

**How it showed.** The queue dropped 70% while it was full. As a leaf's fault began beside it, the spine got a critical page for 0.4%.

**Cause.** The queues that are weighed drop 10 or 30%, so none fitted runs that had lost most of their probes. Quiet loss fitted no better, but no worse. The control for deep queues ([W2](W2.md)) was asked only of outages.

**Fix.** A quiet fault is not proved while it claims two long runs that lost most of their probes, which its rate cannot explain. Asking that of most of its losses was not enough. Asked only of random loss, the same runs then proved a black hole, so it is asked of both.
