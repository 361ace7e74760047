# N102: `check` refuses api nodes that listen alike on different machines

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_careless_commands.py::test_check_lets_api_nodes_on_several_machines_listen_alike`

**How it showed.** Two api nodes on `0.0.0.0:8080`, or each on loopback behind a proxy on its own machine, were said to share a port.

**Cause.** The rule for shared ports took those addresses for one machine's.

**Fix.** It passes over an api node on 0.0.0.0, and one on loopback unless the whole cluster is.

**Left.** Two analyzers that are advertised at one translated address, with the same `health`, are still reported. Only `check` says so; they run.
