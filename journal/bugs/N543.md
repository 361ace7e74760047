# N543: The demo without root blames a prober's NIC for what its lab dropped

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/network/test_processes.py::test_without_privilege_no_probe_is_lost_while_the_workers_wait_for_a_core`; expected to fail with two workers
- **Found by:** the check from outside
- **Known issue:** Without root and on a full machine of 8 cores or more, the demo's lab can drop probes, which gives a `prober_loss` notice though no such fault was injected. Raise `net.core.rmem_max` to 128 MB.

**How it showed.** At d36042b, as an account without privilege and on cores that were over 95% busy, the demo gave a `prober_loss` notice of 6% for 9
s, in two runs. With room it gave none.

**Cause.** Without `CAP_NET_ADMIN`, the socket on which the lab takes a prober's packets holds only `net.core.rmem_max`, and overflows while the lab waits
for a core. Those probes are indeed lost before the first switch. With a worker paused now and then, that socket overflowed in both runs, and one had the notice; with the
privilege it did not overflow.

**Fix.** A lab with one worker for each prober, as on fewer than 8 cores, shares the port among many sockets, as a capture does ([N516](N516.md)). Two such runs
had no overflow and no such notice. The test fails without the fix.

**What is left.** Several workers cannot read those sockets in order, and a prober takes replies that overtake each other for full queues.
