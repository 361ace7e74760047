# W1: A congested ToR dies, and nobody is paged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_a_switch_that_dies_while_loopbacks_are_sent_round_it_is_called_down`

**How it showed.** Its alert stayed a `congestion` warning, in 2 of 2 seeds.

**Cause.** Loopbacks go round a switch that loses 1%, so the first of them died there 3 s after its mirror fell silent.
`proof._is_covered` took the mirror to have stopped first, and refused every proof.

**Fix.** Such a switch is called down. (Commit 205834b.)
