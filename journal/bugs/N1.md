# N1: The demo's test fails now and then while it waits for the nodes to end

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_demo.py::test_the_demo_names_the_switch_traces_its_evidence_and_ctrl_c_leaves_nothing`

**How it showed.** In one run of the suite on a busy machine the test ended in `FileNotFoundError`, from `os.pidfd_open` under `psutil.wait_procs`.

**Cause.** The test's, not the system's. The kernel can answer `ENOENT` for a process that is being reaped, and psutil expects only `ESRCH`.

**Fix.** That test, and the lab's test that made the same call, poll each process's state instead. They demand the same: within 5 s every
process is gone or a zombie. No test forces the race, which is inside the kernel.
