# UI4: A stalled rack reads as quick, and its ports as measured

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_stalled_hosts.py::test_no_bound_is_given_for_the_ports_of_hosts_whose_loss_would_not_be_told`, `tests/prober/test_delays.py`

**How it showed.** In an independent test of the console, a rack whose replies all took over 200 ms showed a p50 of 1 ms for 30 s. Its hosts' pages gave a bound on loss at ports that they called untested.
Again on real processes, the p50 lagged by 8 to 12 s, and the bound stayed throughout.

**Cause.** The bound counted every probe, though no loss is told while a host is slow. A rack's round trip carries over 200 earlier replies, and slow ones are seldom timed.

**Fix.** The bound counts only the probes whose loss would be told, and there is none while that is under half. A round trip is not given while a rack has under half its usual new replies. It still spans the last 5 to 20 s, as documented.
