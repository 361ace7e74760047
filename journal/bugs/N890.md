# N890: Lossy switches read healthy while a prober's kernel refuses some sends

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_own_drops.py`, `tests/wire/test_interfaces.py::test_a_sender_says_which_packets_the_kernel_refused`; expected to fail: `tests/lab/sim/test_own_drops.py::test_the_only_prober_finds_lossy_switches_though_its_socket_overflows_without_a_break`
- **Found by:** a tester of the core
- **Known issue:** While the only prober's reply socket overflows without a break, or its kernel refuses most probes, faults can go unalerted; it has a `prober_loss` notice, and they do not read healthy.

**How it showed.** On the Linux Clos, one of the prober's two uplinks had an MTU of 1450, or a transmit queue that overflowed. A spine that then lost 1% read
`healthy` for all of 24 s, with no alert and no notice. A reply socket that keeps overflowing did the same.

**Cause.** One refused send or one overflow spoilt every round in flight, so no localizer heard of any loss. The unmarked probes were still counted towards `healthy`.

**Fix.** The senders say which packets were refused. Those count as never sent, and the rest of the round is evidence. An overflow voids only the slices whose
replies were then due, answered or not. Where it is not known which probes a failed send took, the round is still spoilt, and that half second counts for nothing
towards `healthy`. While either counter keeps rising, the prober has a `prober_loss` notice that says what to check. The spine is now paged in about a second.

**Cost.** One more system call in each of the prober's ticks. Meanwhile fewer probes count, so switches may read `partial` and quiet loss is found later, or not at all
if most probes are refused or the socket overflows in every slice. Such a prober keeps its racks.

**Attempt that failed.** Taking a lasting overflow for loss at the prober's NIC. With one prober that dropped its replies for 60 ms in every 300, both borders were paged.
