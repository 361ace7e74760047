# N918: One of an alert's listed probes was lost by another switch

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_what_is_said.py::test_no_probe_is_listed_that_was_lost_two_hops_on_with_the_copies_between`
- **Found by:** the outside check of the promises
- **Known issue:** Rarely, one of the probes that a true alert lists was lost by another switch, further on.

**How it showed.** In `python -m audit stutters --seed 77004`, at 1b60eb5, a ToR was rightly paged for 0.1%. Two of its three probes were its own. The third was background loss at a spine, two hops on (P15).

**Cause.** Presumably the copies from the switch between were lost too; that run's copies were not kept. The test builds such probes, and they are listed.

**Why it stays.** Such a probe leaves the same copies as one that the accused dropped, and no reply. No rule on its trace can leave it out and keep the true ones. No fix was tried.
