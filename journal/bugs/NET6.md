# NET6: A ToR without IP-in-IP that comes back before its mirror and hosts is paged by a new localizer

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_last_tor_of_a_pod.py::test_nor_is_one_without_ip_in_ip_that_a_new_localizer_sees_come_back_before_its_mirror_and_hosts`
- **Known issue:** A sound ToR that ends no IP-in-IP, below leaves that do, is paged as `down` if it comes back 5 s before both its mirror and its hosts, and its cell's localizers started while it was off.
- **Found by:** a search for sound look-alikes of [NET3](NET3.md), in the simulator

**How it shows.** Such a ToR was off for 9 s, and the only localizer restarted meanwhile. It was paged 4.4 s after it came back, also at a1d2b46b. Without the restart there is no page.

**Cause.** Loopbacks and routed probes now both end just above it, as they do at a ToR that has come back dead. Only what it did before tells the two apart, and the ledger does not keep whether a ToR that is off used to return loopbacks.

**Not tried.** Keeping that as one more fact in `ledger/remembered.py`.
