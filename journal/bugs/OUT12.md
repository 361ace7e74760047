# OUT12: At 12,000 switches, a drill that cuts nodes off hangs

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/test_relay.py::test_callers_that_give_up_during_a_cut_leave_no_thread_or_socket_behind`

**How it showed.** In the audit's run `larkfield`, seed 470002, at `47bb90b4`, on 32 cores. A prober, an analyzer and an api node were cut off at second 38, for 6 s. Six minutes later they still were.
The drill's process had 19,950 threads, and 19,910 of its 20,000 open files.

**Likely cause.** The lab's relay had a thread for each connection, and during a cut each new one waited for a look at the cut nodes' sockets. Callers that give up call again. No stack was obtained.
The look made hundreds of system calls, and after each it waited for the interpreter's lock behind all those threads. Each call that was given up kept its thread and socket until the cut ended.

**Fix.** The relay is one event loop in a process of its own. One look serves all new calls, at most every 20 ms, and a call that is given up during a cut is forgotten at once.
