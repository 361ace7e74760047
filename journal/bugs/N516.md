# N516: Without root, an analyzer's UDP capture overflows in a burst or a pause

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/wire/test_spool.py`
- **Found by:** a tester of the clients
- **Known issue:** Without `CAP_NET_ADMIN`, an analyzer's UDP `capture` can still overflow on a machine with few cores, and switches then stay `partial`; raise `net.core.rmem_max` to 256 MB. A capture on an `interface` is not affected.

**How it showed.** Without `CAP_NET_ADMIN`, `copies_overflowed` grew in `hopsight demo`, and its test failed.

**Cause.** The capture asks for 256 MB. Without that privilege the kernel gives one socket only `net.core.rmem_max`, here 4 MB. A capture on an
`interface` has a ring of its own, and was not affected.

**Fix.** Up to 64 sockets then share the port, and their packets are read in the order of arrival (`wire/spool.py`). A second process on that port is
still refused.

**An attempt that failed.** A thread that drained the one socket into memory did not keep up.

**Cost.** Without privilege, a system call for each socket at every read, and one more copy of each packet.

**What is left.** A second tester ran 18 switches on 5 cores. Without the privilege, 3 runs of 4 overflowed and in two no switch read healthy for 27
s; with it, none of 3. The cause is not known, but the shared sockets take about four times as long to read. No test shows it: it takes a machine that
is nearly full.
