# O13: `hopsight compile` misses one form of a loop, which a running localizer then compiles

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_crowding.py::test_the_screens_loop_is_compiled_for_the_same_types_whatever_the_size`

The same cause as [L10](L10.md).
