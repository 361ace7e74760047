# W15: An alert is still open after 60 s under policed mirrors

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_all_clear.py::test_a_loud_fault_behind_a_tight_policer_is_over_in_time_unless_it_has_only_eased`

It is the first cause in [X10](X10.md).
