# XDP1: On a Linux bond, AF_XDP drops replies and copies, and counts nothing

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/wire/test_xdp.py::test_no_reply_vanishes_at_a_member_of_a_bond`

**How it showed.** An independent reading of the kernel's source found it. The test then showed the mechanism on a real kernel: 20 of 20 replies vanished. A prober would have taken them for the network's loss.

**Cause.** A bond hands its XDP program to its members. `xsk_rcv_check` refuses a frame whose device is not the socket's, after the program has already redirected it.

**Fix.** The program makes the same comparison first, and leaves such a frame to the kernel, where the packet socket reads it. That holds for any device that hands its program on, with no need to know it.
Asking sysfs for lower devices was the other option; it answers for the namespace that mounted it, which may be another.

**Not run** on a real bond, since the kernel at hand has no such driver.
