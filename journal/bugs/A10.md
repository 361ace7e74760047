# A10: A second process under a node's name leaves the first deaf, while others count it live

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/cluster/test_namesakes.py::test_a_namesake_does_not_leave_a_node_deaf_while_others_count_on_it`

**How it showed.** If the second machine had been up longer, peers echoed its clock, and the real node believed no message. By
reading, a prober then stopped and nobody took its racks. It needed a mailbox address that both could bind, such as `0.0.0.0`.

**Cause.** `Liveness.believes` took the clock from headers that it rejected.

**Fix.** Only the clock of a live peer's believed messages is echoed. (Commit 91cb0af.)
