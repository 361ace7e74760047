# Packets that we did not make

**The problem.** Everything had been measured on the lab's UDP trains. Real switches send GRE, one packet for each
copy, and a real prober has several uplinks. And only our own code had ever forwarded a probe or made a copy.

## Reading: one ring format for both roles

`wire/tap.py` lists a `TPACKET_V3` block as trains of one, in place, so the parser is the same and nothing is copied.
A block of 256 KB holds at most 4,096 packets, well inside what the capture takes in one read.

`benchmarks/capture_throughput.py`: 2.37 M copies from the lab's Larkfield, half of 512-byte probes and half of
resets, each read once; three runs on a shared machine. The target was 3 M on trains and 1.5 M on GRE.

| capture, digest and join | M copies/s a core | ns a copy | of which the join | the sender's core, ns |
| --- | --- | --- | --- | --- |
| UDP trains | 5.86, 6.19, 6.16 | 162-171 | 32-34 | 148-158 |
| GRE from a veth | 3.55, 4.48, 4.50 | 222-282 | 39-48 | 2,845-3,621 |

The C floor in the same run received trains for 104 ns a datagram (of 805 bytes on average, which is larger than ours).
**The last column matters.** On a veth, the kernel's receiving and its copy into the ring run on the sender's core, and
we did not separate them from the sending. With a real NIC that part lands on the analyzer's machine.

A ring hands over a block only when it is full or 2 ms old. That breaks an order that the prober relies on: a reply
whose copy has been set aside must not be reported missing. A ring with a status for each frame would not have the
delay, but means a second reader. Instead the prober waits for the open block (`Tap.flush`), only when such a letter
has come. We saw this by reading, not in a run.

Sending is `sendmmsg` on a packet socket, with a link address in each message. The kernel's routing could not be
trusted to send a route to its first waypoint, or to keep a flow on one uplink. A transmit ring was not tried.

## The Linux Clos

- **IP-in-IP.** The kernel had no `ipip`. socat would put every hop of every tour through user space, so we did not
  try it. Twelve eBPF instructions on tc's ingress do it in the kernel, and need no compiler.
- **Mirrors** go straight into Open vSwitch's own tap, whose queue can be long. 50,000 was refused; 30,000 is not.
- **No cleaning up.** The command unshares its network and its mounts, so the namespaces' names are private and end with it.
- What failed on the way: `onlink` routes are refused until `lo` is up; Open vSwitch refused a tunnel route on a
  bridge that had only a /32.

The parser, the join and the localizer needed no change: the first complete run named the spine in 2.6 s.

## A slow wire

That run also cut 83 rounds short, which we took for harmless. On two shared cores it was not.

| on two cores, shared with other work; `max_rate` 40,000 to 80,000 | seconds to alert; a dash is over 10 | rounds cut short |
| --- | --- | --- |
| focus allowance held to `max_rate` | 2.7, 4.3, 6.3, 6.7, -, - | 35-109 |
| and no new round while 0.15 s of focus is unsent; small slices; long rounds in the newest batch | 1.6, 1.6, 2.9, 6.1, 7.2, 7.3, -, -, -, - | 40-72 |
| and Open vSwitch as a batch job; a watch round cut short slows the scouts | 3.0, 3.7, 7.0, - | 17-27 |

Our guess was that rounds starved each other at the cap, and the second row was meant to fix that. It did not. A trace
showed the real limit: 6,382 marked probes took 1.4 s to send, about 4,500 a second, far below any cap. The prober's core
forwards each probe through every switch, and shares the machine with seven daemons that copy it in user space.
Rounds of 12,000 cross-checks then missed their deadline three times running, and a round cut short is no evidence.

No run named a healthy switch or raised an alert for the hosts. But **on two busy cores this lab still misses 10 s
at times.** The remedy that we did not get to: size rounds by the rate that the prober measures, not the one configured.
