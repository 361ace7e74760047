# NET7: With no IP-in-IP and very few racks, a pod's only ToR dies without a page

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_last_tor_of_a_pod.py::test_so_is_its_pods_only_one[2]`
- **Known issue:** In a fabric of three probed racks where no switch ends IP-in-IP, a pod's only probed ToR can die without a page.
- **Found by:** a search for other cases of [NET2](NET2.md), in the simulator

**How it shows.** Two pods had two racks each, and one was excluded. Its fellow's ToR died, and no page came in 12 s. With four pods it is paged after 7.5 s.

**Cause, in part.** No probe for that rack is logged as having ended just above its ToR (`Evidence.short_of_tor` stays empty), so there is no suspect and no page for a group. Why was not traced. A guess: it is its prober's only rack, so that prober hears no reply at all.
