# NET6: A ToR without IP-in-IP that is back before its mirror and hosts is paged as surely dead

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_last_tor_of_a_pod.py::test_a_sound_one_without_ip_in_ip_is_not_paged_if_it_is_back_before_its_mirror_and_hosts`, `::test_a_page_for_one_without_ip_in_ip_lists_its_mirror_and_hosts`
- **Found by:** a search for sound look-alikes of [NET3](NET3.md), in the simulator

**How it showed.** Such a ToR was switched off, and came back with its mirror and its hosts still off. It was paged 4 to 7 s later, with no other cause.

**Cause.** Loopbacks always died in it. Without its copies they seem to die on the links to it, with the routed probes, just as if it had come back dead. Those dead links made it count as a ToR that returns loopbacks.

**Fix.** The page lists the mirror and the hosts if the ToR was seen to forward without returning loopbacks.

**Second fix.** That is now a fact in the ledger, so a new localizer knows it too. It also covers a ToR that went off under 5 s after its last loopback returned, whose page still had one cause.

**Third fix.** The ToR is asked itself, and is not paged if it answers: see [pings.md](../pings.md). One that answers no ping is [N115](N115.md).
