# WRG7: A ToR reads healthy while one of its ports has `last_hop_loss`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_host_ports.py::test_a_tor_is_not_healthy_while_one_of_its_ports_has_that_notice`

**How it showed.** In a comparison of the documents with promise 4. One port of 64 lost 0.5%, had its notice, and the ToR read healthy.

**Cause.** `healthy` bounded only the ToR's loss as a whole.

**Fix.** A ToR with that notice reads `partial`, with the reason `last_hop_loss`.

**Cost.** So it does if the fault is in the server or its cable, which nothing tells from the port.
