# N559: A sound ToR is paged if it stops ending IP-in-IP just as its whole rack is switched off

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_look_alikes.py::test_a_tor_that_stops_ending_ip_in_ip_just_before_its_rack_is_switched_off_is_not_paged`
- **Found by:** a sweep of new seeds
- **Known issue:** A ToR that stops ending IP-in-IP within about a second of its whole rack being switched off is paged as dropping everything.

**How it showed.** In `innocent:9300006`, at e6c266b and since. The two began 0.8 s apart, and the page came 7 s later.

**Cause.** From then on the ToR copies every probe as it comes in, and nothing leaves it. A ToR that drops everything does the same, and `links._stopped_with_replies` takes two stops within 1.2 s for one.

**Why it stays.** If both begin in one moment the packets are those of a real fault, which must be paged. Stops are dated only to within a round of 0.5 s at each end, so a narrower window would miss real faults
to spare this seed. That was not tried.
