# N559: A sound ToR is paged if it stops ending IP-in-IP just as its whole rack is switched off

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_look_alikes.py::test_a_tor_that_stops_ending_ip_in_ip_just_before_its_rack_is_switched_off_is_not_paged`, `tests/lab/sim/test_look_alikes.py::test_ip_in_ip_that_stops_just_as_the_rack_goes_off_is_listed_beside_total_loss`
- **Found by:** a sweep of new seeds

**How it showed.** In `innocent:9300006`, at e6c266b and since. The two began 0.8 s apart, and the page came 7 s later.

**Cause.** From then on the ToR copies every probe as it comes in, and nothing leaves it. A ToR that drops everything does the same, and `links._stopped_with_replies` takes two stops within 1.2 s for one.

**Fix.** A reply that comes between the two stops shows that there were two, and there is no page. If they are in one moment the bytes are those of a real fault, and the page lists both causes: see [two-causes.md](../two-causes.md).
