# NET6: A ToR without IP-in-IP that is back before its mirror and hosts is paged as surely dead

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_last_tor_of_a_pod.py::test_a_page_for_one_without_ip_in_ip_lists_its_mirror_and_hosts`; expected to fail: `tests/lab/sim/test_last_tor_of_a_pod.py::test_a_sound_one_without_ip_in_ip_is_not_paged_if_it_is_back_before_its_mirror_and_hosts`
- **Known issue:** A sound ToR that ends no IP-in-IP, below leaves that do, is paged as `down` if it comes back about 5 s before both its mirror and its hosts. The page lists that cause.
- **Found by:** a search for sound look-alikes of [NET3](NET3.md), in the simulator

**How it showed.** Such a ToR was switched off, and came back with its mirror and its hosts still off. It was paged 4 to 7 s later, with no other cause.

**Cause.** Loopbacks always died in it. Without its copies they seem to die on the links to it, with the routed probes, just as if it had come back dead. Those dead links made it count as a ToR that returns loopbacks.

**Fix.** The page lists the mirror and the hosts if the ToR was seen to forward without returning loopbacks.

**Second fix.** That is now a fact in the ledger, so a new localizer knows it too. It also covers a ToR that went off under 5 s after its last loopback returned, whose page still had one cause.

**Left.** It is still a page for sound gear, as in [N115](N115.md). `tests/lab/sim/test_same_packets.py` shows the same bytes as from a ToR that comes back dead.
