# W20: Lossy mirrors beside faults that eat copies cost 167 s of CPU for 25 s

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/localizer/test_bounded_work.py`

The same cause and fix as [X1](X1.md).
