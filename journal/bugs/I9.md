# I9: The commands print notices without their switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_notice_lines.py::test_a_printed_notice_names_its_switch`

The same cause as [C12](C12.md).
