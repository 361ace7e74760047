# ADM3: A node crashes on every line that it logs to a full disk

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/base/test_failing_threads.py::test_a_node_goes_on_when_its_log_cannot_be_written`
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** Under `hopsight up --config`, the state's disk filled. There were 54 crashes in a minute, and no `HopsightBlind`.

**Cause.** The logger passed the error of its write to its caller.

**Fix.** The line is dropped.
