# N516: Without root, an analyzer's UDP capture overflows in a burst or a pause

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/wire/test_spool.py`; expected to fail: `test_a_spool_holds_a_burst_that_one_socket_with_privilege_would[stock rmem_max]`
- **Found by:** a tester of the clients
- **Known issue:** Without `CAP_NET_ADMIN`, an analyzer's UDP `capture` can still overflow if `net.core.rmem_max` is under 4 MB or cores are short, and switches then stay `partial`; raise it to 256 MB. A capture on an `interface` is not affected.

**How it showed.** Without `CAP_NET_ADMIN`, `copies_overflowed` grew in `hopsight demo`, and its test failed.

**Cause.** The capture asks for 256 MB. Without that privilege the kernel gives one socket only `net.core.rmem_max`, here 4 MB. A capture on an
`interface` has a ring of its own, and was not affected.

**Fix.** Up to 64 sockets then share the port, and their packets are read in the order of arrival (`wire/spool.py`). A second process on that port is
still refused.

**An attempt that failed.** A thread that drained the one socket into memory did not keep up.

**Cost.** Without privilege, a system call for each socket at every read, and one more copy of each packet.

**Attacked.** A second tester ran 18 switches on 5 cores. Without the privilege, 3 runs of 4 overflowed and in two no switch read healthy for 27
s; with it, none of 3. One cause: the kernel reports a buffer's size doubled, so there were only half as many sockets as were needed. That is mended
(`test_a_spool_holds_a_burst_that_one_socket_with_privilege_would[few sockets]`), but the tester's runs were not repeated.

Each socket also read the two clocks for itself, so on a busy machine packets changed places, and the first test failed now and then. They now
share one reading.

**What is left.** Below an `rmem_max` of 4 MB, 64 sockets are too few: the stock 208 kB would take over 1,200. And the shared sockets take about five
times as long to read, which may matter on a machine that is nearly full.
