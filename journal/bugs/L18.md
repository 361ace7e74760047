# L18: "In one class alone" is said wrongly

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_a_class_or_size_is_not_named_because_the_others_got_through_before_the_fault_began`

See [W6](W6.md). It showed in the audit, which was not run again for it.
