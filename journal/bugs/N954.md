# N954: Work at the far end of one bad link holds back the page for another

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_several_links.py::test_work_at_one_links_far_end_does_not_hold_back_the_page_for_another`
- **Found by:** a review of [B-U2](B-U2.md)

**Cause.** The ledger refuses a page while the alert's switch or `peer` is in maintenance. With several parts, `peer` is only the gravest one's.

**Fix.** With several parts only the switch's own maintenance bars it. The probes of every part, and not only the gravest's, can now be traced too.
