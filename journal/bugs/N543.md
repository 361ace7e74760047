# N543: The demo without root once blamed a prober's NIC

- **State:** open
- **Kind:** wrong answer
- **Test:** none: it has shown only on cores that were full
- **Found by:** the check from outside
- **Known issue:** Without root and on a full machine, the demo can give a `prober_loss` notice though no such fault was injected.

**How it showed.** At d36042b, as an account without privilege and on cores that were over 95% busy, the demo gave a `prober_loss` notice of 6% for 9
s, in two runs. With room it gave none.

**Cause.** Not traced. The lab's own sockets get little room without privilege, and may have dropped those probes; the notice would then be true of
the machine. It was not run again after the fix of [N516](N516.md).
