# N116: Outages are not alerted at a switch whose deep queues are full too

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_look_alikes.py::test_outages_are_alerted_at_a_tor_whose_queues_are_full_too`
- **Known issue:** Loss that comes as short outages may get no alert while full queues at the same ports drop most of what meets them.

**How it showed.** A ToR lost 2% towards its hosts in outages of 4 ms, and 1% more to queues that drop 75%. It got no alert in the 11 s that the fault lasted.

**Cause.** The fault beats every other explanation by odds of about 40, but the guard of [W2](W2.md) refuses it. That counts each run that the queues spoil
in part against the outage, however many more are lost whole.

**No fix was tried.** One would set the whole runs against the number that such a queue would take, and it must be scored against W2's false pages.
