# A12: A step of the wall clock makes waiting replies seem late

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/wire/test_odd_arrivals.py::test_a_step_of_the_wall_clock_does_not_move_a_waiting_packets_arrival`

**How it showed.** Their arrival moved by the whole step; shown with a made-up clock. By reading, a step back of over 1.1 s turned
about 10 ms of replies into `host_timeout`, and could set off [A1](A1.md).

**Cause.** `trains.py` and `tap.py` converted the kernel's time stamps by the clock's present offset.

**Fix.** A step no longer moves the arrival of a packet that is waiting to be read. (Commit 2dcb901.)
