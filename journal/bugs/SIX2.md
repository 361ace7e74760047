# SIX2: On dual stack, a leaf's loss on the way up paged again though it had not grown

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_shown_details.py::test_loss_on_the_way_up_that_lacks_the_copies_since_the_way_down_does_not_belie_its_direction`
- **Found by:** 2 of the first 7 seeds of the campaign `dual-stack`, at `a7ac82e7`

In `dual-stack:83800007` a leaf corrupts 0.1% of both families on the way up. It is paged as that, and at 7.1 s again, for any direction.
In `dual-stack:83800004` a leaf drops 6.9% of IPv4 on the way up, and pages again for its scope at 22.5 s.

**Cause.** The families play no part. In the second run an analyzer had just been killed, and for a second the pod's copies were missing. Probes that the leaf dropped on their way up were then last seen at a spine, on their way down.
That belied the alert's direction. The first run no longer failed at `7f78eea2`, and was not traced.

**Fix.** A loss belies a direction only if the copies rule out that it got as far as a host, or its next visit to the switch. The second run now pages once.
A first try left out the hosts, and 29 of its 193 losses still counted: the last probe of a run is not weighed beyond its host.
