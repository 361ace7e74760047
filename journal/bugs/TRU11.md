# TRU11: Below a dead switch, a sound host's port gets a `last_hop_loss` notice

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_replies_that_a_dead_leaf_takes_uncopied_do_not_count_against_their_hosts_ports`

**How it showed.** In `beside-loud:9100011`, for two readings.

**Cause.** A dead switch just above took half of the replies, and the ToR missed 8% of its copies. So 4% seemed lost at every host, and one stood out.

**Fix.** A loss does not count against a port if a known fault further on would leave the same copies more than 1% of the time. With that added, the seed says nothing false.

**Cost.** Meanwhile a bad cable there shows mostly by unmarked probes.
