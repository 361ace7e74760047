# N572: One api node that refuses a token stops the client, though another would answer

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_far_and_refusing_nodes.py::test_a_node_that_refuses_the_token_is_passed_over`, `::test_a_follower_goes_on_while_any_node_takes_its_token`
- **Found by:** a tester of the operator's tools

**How it showed.** With one node answering 401, as it does while its tokens file is broken or behind, `ack` exited 2 and a follower of alerts ended.

**Cause.** Every refusal was taken as the answer of all nodes. But each has its own copy of the tokens file.

**Fix.** After 401 or 403 the next node is asked. The token counts as refused only if no node takes it: the others refuse too, are down, or stay silent for 4 s.
A node that says it has no ledger has taken it. The tests failed without the fix.

**Cost.** A follower whose token is revoked ends a second later. A token that was revoked on only some machines now works in the commands, as it always did at the other nodes' addresses.
