# ECN1: Probes are not ECN-capable, so a sound, busy lossless queue can drop them and no RoCE

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_ecn.py`

**How it showed.** By reading. SONiC's lossless profile marks from 1 MiB, and some chips drop a packet that is not ECN-capable there instead (sonic-buildimage issue 27606).

**Fix.** Every layer of every probe has ECT(0). Nothing reads those bits, and the TCP checksum and the digest do not cover them. SONiC's tunnel copies the outer ECN inward, so CE may arrive in any layer. A simulation in which every header has CE gives the same alerts, coverage and count of copies.
RFC 3168 forbids ECT on a SYN, and RFC 8311 lifts that for experiments. Linux resets such a SYN as any other. `preflight` would show a firewall that does not.

**Left.** Linux clears ECN in its resets, so such a queue may still drop replies on their way up. The switch then does drop them, and other packets of that class that are not ECN-capable, but no RoCE. `mirror-config --running` tells of a class whose queue has WRED, and the manual gives the hosts' rule.

**Replies.** Without IP-in-IP only resets go up, so there the lab's queue that is always busy and drops 1% acts as one with WRED. It was paged as loss, with congestion ruled out.
A page for replies alone now lists such a queue, and does not rule congestion out, until two ECN-capable probes have been lost there too. A queue that was busy a tenth of the time already got a warning of congestion.
