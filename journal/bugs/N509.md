# N509: A prober that is cut off from only some nodes leaves racks unprobed

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_whole_probers.py::test_every_rack_has_one_prober_though_one_is_cut_off_from_some_nodes`
- **Found by:** a tester of the core

**How it showed.** On real processes, a prober that reached no analyzer kept half of the racks and sent nothing, so 0.2% loss there was not alerted in
25 s. With two of three probers cut off from each other, a sixth of the racks had none.

**Cause.** Each prober shared the racks among those whose heartbeats it had, whether or not they could work, or saw the same.

**Fix.** One that reaches no analyzer tells the others that it rests. The localizer's orders name the probers that it reaches, and each counts those
too. The test fails without the fix.

**Cost.** `Orders` has a new field, so all nodes must be upgraded together.
