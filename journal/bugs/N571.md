# N571: The commands always fail over a slow path

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_far_and_refusing_nodes.py::test_the_commands_work_over_a_slow_path_and_a_change_is_made_once`
- **Found by:** a tester of the operator's tools

**How it showed.** With every answer 1.2 s late, `alerts` said "no API node can answer", though both nodes were well.

**Cause.** The client gives each node 0.5 s, and longer only at its next call. A command makes no next call.

**Fix.** If no node has answered, a command gives the silent ones a second try of 4 s. A paused node beside a sound one still costs only 0.5 s.
The test failed without the fix.

**Cost.** With every node silent, a command says so 4 s later for each node, and so does `alerts --follow`. A stale answer comes 4 s later for each silent node.
A path on which one step of a request takes over 4 s still fails.
