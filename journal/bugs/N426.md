# N426: Loud random loss is called a black hole

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_black_holes.py::test_the_few_that_loud_random_loss_kills_by_chance_show_none`
- **Found by:** work on alerts' kinds

**How it showed.** With 20% loss, one repeated flow in 26 lost both of its probes, as chance has it, and the kind became `blackhole`. The test builds that evidence by hand; no run that showed it was kept.

**Cause.** For a loud fault, deaths at eight moments were enough, unless repeats were seen that had lost one probe of the two. Those are not seen of every repeat.

**Fix.** The deaths must also be four times what loss at that rate would cause by chance. The test failed without the fix.

**Cost.** A loud black hole is told as `loss` for longer beside another cause that takes many more flows.
