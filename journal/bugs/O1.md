# O1: On real processes, a line chip that drops packets with their copies is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_a_chip_with_ports_on_both_sides_is_one_fault`

The same cause as [M1](M1.md).
