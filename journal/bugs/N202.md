# N202: A chip that drops all between two pods is taken for a link that flaps

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_sound_switches.py::test_a_chip_that_drops_all_between_two_pods_is_not_taken_for_a_link_that_flaps`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:4100012` a spine's chip, which has one link to a leaf, drops all that comes from another pod. It was never alerted.

**Cause.** No routed probe goes that way. Whole runs of loopbacks that die on one link, and nothing else, were taken for a link that is shut for moments at a time.

**Fix.** Such a link would also take the loopbacks that come down to it. If many have died on their way across and hardly any of those, it does not flap. The test failed without the fix.
