# O11: An alert on a ToR that polices IP-in-IP was still open 90 s after its fault

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_all_clear.py`

Seen once, on real processes that were short of CPU, and never reproduced. [X10](X10.md) mends four ways in which an alert behind a
policer stayed open. With those, the same scenario in the simulator resolves it 41 s after its fault.
