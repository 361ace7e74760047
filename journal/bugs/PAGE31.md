# PAGE31: `status` does not name the relay through which the first post has arrived

- **State:** fixed
- **Kind:** other
- **Test:** `tests/notify/test_edges_of_an_outage.py::test_a_relay_is_named_before_anything_is_posted_through_it`
- **Found by:** a full run of the tests, in `test_relay.py`

**How it showed.** Alertmanager had the heartbeat through api-1, and api-0's `status` said only "Connection refused".

**Cause.** A trouble hides the sentence about the relay, and ends only when the answer to a post has come back. Alertmanager has the post before that.

**Fix.** A reading through the relay adds its sentence to the trouble. Every post follows a reading. Ending the trouble there would have hidden a relay that passes readings and refuses posts.

**Cost.** None.
