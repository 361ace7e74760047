# N134: A sound spine gets a warning beside quiet loss at a leaf below it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py::test_a_share_of_a_known_faults_losses_does_not_lift_a_sound_switch_above_background`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:2600011` the background loss is 2 in 100,000, and mirrors lose 1.8% of their copies. From 34.6 s `leaf-0-3` drops 0.1% of large
packets on their way up, with their copies, and is rightly paged 1.2 s later. At 38.4 s `spine-3-0`, which is sound, gets a warning for 0.009%. Nobody is paged for it.

**Cause.** By chance the spine had lost about twice the background. Each of the leaf's many losses could also have been the spine's, and it was given a tenth to a fifth of each.
That doubled its count again, and so passed the test against background.

**Fix.** That test leaves out losses that a known fault may have had and that are likelier another's than the suspect's. The test failed without the fix.
