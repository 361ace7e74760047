# N516: Without root, an analyzer's UDP capture overflows in a burst or a pause

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/wire/test_spool.py`
- **Found by:** a tester of the clients

**How it showed.** Without `CAP_NET_ADMIN`, `copies_overflowed` grew in `hopsight demo`, and its test failed.

**Cause.** The capture asks for 256 MB. Without that privilege the kernel gives one socket only `net.core.rmem_max`, here 4 MB. A capture on an
`interface` has a ring of its own, and was not affected.

**Fix.** Up to 64 sockets then share the port, and their packets are read in the order of arrival (`wire/spool.py`). A second process on that port is
still refused.

**An attempt that failed.** A thread that drained the one socket into memory did not keep up.

**Cost.** Without privilege, a system call for each socket at every read, and one more copy of each packet.
