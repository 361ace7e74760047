# M11: A bad link is alerted as its chip, and stays so

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_faults.py::test_one_bad_link_is_not_called_its_chip_before_the_chips_other_links_are_probed`

**How it showed.** `loud/calm:300103`, spine-3-0. That fault alone no longer shows it; the test builds the evidence by hand.

**Cause.** Until a chip's other links are probed it fits as well as the link, and is the cheaper guess. `fit.best_fault` measured how
sure that was against the whole switch only.

**Fix.** It is measured against the link too, so the trial goes on, and no chip is named until it beats both.
