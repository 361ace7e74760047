# N750: The alert for bit errors that take every large packet goes to and fro between two kinds

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_kinds.py::test_bit_errors_that_take_every_large_packet_keep_one_kind`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7200003`, border-0 loses every packet of 1,500 bytes and 3% of the replies. Its alert was updated 13 times in 10 s, from `loss` to `blackhole` and back,
with rates from 13% to 97%.

**Cause.** Such a fault takes large runs whole, so it is fitted as a black hole or as outages. Only for random loss was the rate that of the large probes; here it was the mean
over whichever sizes the trial had last sent. The kind turned on whether that mean was above a half. And 88% of the repeats died, which is just at the bar for a loud black hole.

**Fix.** The rate is that of the large probes whenever most of those are lost. The kind goes by the loudest estimate so far, and a loud black hole stays one a little below the bar that made it one.
That seed now has two updates.

**Cost.** None was measured.
