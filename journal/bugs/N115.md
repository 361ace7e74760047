# N115: A ToR that no loopback visits is paged if its mirror stops just as its whole rack falls silent

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_still_wrong.py::test_a_sound_tor_that_answers_no_probe_is_not_paged_if_its_mirror_stops_as_its_hosts_fall_silent` for what is left; `tests/lab/sim/test_sound_gear.py`, `tests/lab/sim/test_look_alikes.py::test_a_sound_tor_is_not_paged_if_its_mirror_stops_just_as_its_hosts_drop_everything`
- **Found by:** an attack on the fix for L14

**How it showed.** In the simulator, with no IP-in-IP. It is the price of the fix for [L14](L14.md).

**Why it stays.** Probes end at the leaves, and no copy or reply comes from below them: packet for packet, that is a dead ToR. Waiting 6 s for any
late reply ([N111](N111.md)) helps only where there is one. Without L14's fix such a ToR is never paged when it does die, which is far likelier.

**Why probes to hosts and loopbacks could not mend it.** The ToR's only ways to show life are a copy, a loopback that returns, and a host's reply, and the case takes away all three. The leaves' copies, egress
copies included, are the same for a dead ToR, whose ports stay up. Only a packet that the ToR answers itself, such as a ping, could tell, and hopsight sent none.
`tests/lab/sim/test_same_packets.py` shows it: in the two runs hopsight receives the same bytes at the same times. The page's `ruled_out` no longer claims that silent hosts
are ruled out there.

**What was done.** The page now says only that the ToR and its rack are unreachable, and lists both causes: see [two-causes.md](../two-causes.md).

**Fix.** The ToR is now asked itself, and is not paged if it answers: see [pings.md](../pings.md).

**What is left.** A ToR whose control plane filters those probes still gets the page with both causes, since a dead one must page. That page is true.

**Filed as a limit.** The page says only what is true of both causes, and no packet that hopsight sends tells them apart on such gear. An ICMP echo would help only where the filter passes that, and was not built.

**It has an expected failure again.** The page is true, but P14 and P17 forbid it. It came on each of seeds 1 to 4.
