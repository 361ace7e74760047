# N520: After a short outage, a webhook that once rejected an event is called failing for good

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_awkward_receivers.py::test_a_picky_receiver_is_not_called_failing_once_its_outage_is_over`
- **Found by:** a tester of the clients and connectors

**How it showed.** Two minutes after 20 s of 503s, `status` still said so, and `HopsightReceiverFailing` paged.

**Cause.** A retry of an old rejected event could set the trouble, but not clear it.

**Fix.** A rejection shows that the receiver is up. The test fails without the fix.
