# W8: One link pages from both ends when the rack below it goes down

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_alert_life.py::test_a_link_that_one_end_is_alerted_for_does_not_page_again_from_the_other`

The same cause as [I7](I7.md).
