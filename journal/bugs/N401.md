# N401: A sound spine gets a warning from two losses that stand for a loud border's

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py::test_a_loss_on_the_way_to_a_sound_border_does_not_stand_for_what_a_loud_one_ate`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:4500039`, `spine-1-0` got a warning for 0.02% while `border-1` ate 2.8% on the way up.

**Cause.** Many losses are weighed by a sample of each kind. Replies that the border ate, whose next hop no copy shows, were of one kind with background losses of loopbacks
on their way to sound borders. Two of those were drawn, each stood for 4.3, and five losses became twelve.

**Fix.** Losses whose next hop is unknown are sampled apart. And against background, no row counts for more than two losses.
The seed, taken up from 6 s with the first of these, makes no proof. The test fails without it.
