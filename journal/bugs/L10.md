# L10: A localizer stalls for 2.4 s to compile code while on duty

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_crowding.py::test_the_screens_loop_is_compiled_for_the_same_types_whatever_the_size`

**How it showed.** At the first lost probe, in a fabric of over about 110 nodes, although `hopsight compile` had been run.

**Cause.** One number that `screen._add` takes was an integer in the tiny fabric that is compiled for, and a float in larger ones.

**Fix.** It has the same type at any size. (Commit 49c0aca.)
