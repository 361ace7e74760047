# TWIN2: One of two causes that look alike gets no page

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_look_alikes.py::test_ip_in_ip_that_stops_just_as_the_rack_goes_off_is_listed_beside_total_loss[sound]`

**How it showed.** A rack goes off just as its ToR stops ending IP-in-IP. That looks like total loss on the ToR's way down, and is to get a page that lists both causes. It got none in 10 s; at 1950147c it did.
The gear is sound there, and the run with the real fault is still paged. But the two give the same packets, so the fault may be missed on other seeds.

**Cause.** For its first six seconds such a ToR seems only to refuse IP-in-IP, and is given the least limit, of 50 loopbacks a second. That stayed after its links were found dead.
So its own trial sent only probes to its silent hosts, while a leaf's trial sent 1,400 runs over one uplink, against 8 over the other. That link then fitted as well as the ToR. A change of the draws had only made this seed one of the unlucky.

**Fix.** A ToR whose loopbacks and replies stopped together has no such limit. On the four slowest of eight unused seeds, each with both causes, the page came after 7.1 to 9.0 s, and now after 6.4 to 6.6 s.
