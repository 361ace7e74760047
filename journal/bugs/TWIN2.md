# TWIN2: One of two causes that look alike gets no page

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_look_alikes.py::test_ip_in_ip_that_stops_just_as_the_rack_goes_off_is_listed_beside_total_loss[sound]`

**How it showed.** A rack goes off just as its ToR stops ending IP-in-IP. That looks like total loss on the ToR's way down, and is to get a page that lists both causes. It got none in 10 s; at 1950147c it did.
The gear is sound there, and the run with the real fault is still paged. But the two give the same packets, so the fault may be missed on other seeds.

**Cause.** Not traced. It began between 1950147c and 10710f88.
