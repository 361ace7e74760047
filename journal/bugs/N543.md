# N543: The demo without root blames a prober's NIC for what its lab dropped

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/network/test_processes.py::test_without_privilege_no_probe_is_lost_while_the_workers_wait_for_a_core`, `tests/lab/network/test_gateway.py`
- **Found by:** the check from outside

**How it showed.** At d36042b, as an account without privilege and on cores that were over 95% busy, the demo gave a `prober_loss` notice of 6% for 9
s, in two runs. With room it gave none.

**Cause.** Without `CAP_NET_ADMIN`, the socket on which the lab takes a prober's packets holds only `net.core.rmem_max`, and overflows while the lab waits
for a core. Those probes are indeed lost before the first switch. With a worker paused now and then, that socket overflowed in both runs, and one had the notice; with the
privilege it did not overflow.

**Fix.** A lab with one worker for each prober, as on fewer than 8 cores, shares the port among many sockets, as a capture does ([N516](N516.md)). Two such runs
had no overflow and no such notice. The test fails without the fix.

**With several workers** that was not enough. Each kept in its own memory what it had read ahead, so replies overtook each other, which a prober takes for full queues.
They now peek at each socket's first stamp, and take only the trains that they carry (`lab/network/gateway.py`).

That is two system calls for each train. So a lab with over 5,000 NICs for each prober, which the demo is not, keeps one socket and needs the privilege or a large `net.core.rmem_max`.
