# The lab under production conditions

Shut links, full queues and troubled hosts are state on a switch's **port**, and both ways through the data plane read it.
So a fabric with congestion on every ToR still takes the express way; only the packets that meet something leave it.
At 1,500 bytes a probe, the kernel's copies cost several times what the data plane does.

**The problem.** The express way ([lab-express.md](lab-express.md)) gave up on any packet that crossed a switch with an event,
or a rack with a troubled host. In `larkfield-production.yaml` every ToR has congestion and 1% of hosts are off, so it would
have carried nothing.

## What was chosen

- **Bursts are a hash of the port and the time.** Time is cut into spells of `burst_ms`, from a start that each port has for
  itself. Every worker, and both ways through the data plane, can tell whether a queue is full without keeping state.
  Two bursts can follow each other, so a few are twice as long.
- **A `share` of ports is drawn when the event begins**, and marked on them. A hash of each port would give the share only on
  average, and 20% of a small rack's ports could be none.
- **Rerouting searches for an open shortest path** from the next hop that the hash gives. If there is none, the open hop with
  the highest hash is taken, so only the closed way's flows move. That lets the express way check just the usual path.
  A table of who can reach whom was not tried: it has 12,000 rows and columns, and would change with every event.
  Between planes, paths that turn at a ToR are as short as those that turn at a border; they are taken when no other is left.
- **Background loss** is drawn at the top of its range, and each switch keeps its own share of those draws.

Faults, spraying, policed hosts and a prober's bad NIC still take the general way.

## What it costs

From `benchmarks/lab_throughput.py`, with the 100 events of one moment of that drill, on a busy machine where the same
code varied by a factor of two from one minute to the next.

| ns a probe, data plane alone | no events | congestion | shut links, hosts off | faults | all, with busy hosts |
| --- | --- | --- | --- | --- | --- |
| routed, 48 bytes | 20 | 34 | 47 | 27 | 72 |
| routed, 1,500 bytes | 63 | 83 | 102 | 71 | 142 |
| loopback, 31 layers | 213 | 251 | 255 | 248 | 320 |

| ns a routed probe, with sockets | the lab | the sender | cores for 28 million a second |
| --- | --- | --- | --- |
| 48 bytes | 235 | 47 | 8 |
| 256 bytes | 281 | 89 | 10 |
| 1,500 bytes | 770, 854 | 411, 346 | 33, and neither run kept up |

**How we know that it is honest.** `test_express.py` draws every condition, and demands the same replies, copies, ground truth
and counts of trains as of single packets. It failed for each of four faults that were put in: a border's port overlooked,
a shut link overlooked, a limit on IP-in-IP overlooked, and packets not spaced. `test_rerouting.py` holds the path between every
two switches to a breadth-first search, with 1 to 12 links shut.

## What did not help

| tried | result |
| --- | --- |
| handing the compiled loops their 70 arrays as one address | an empty call fell from 0.8 to 0.3 us, which no run could show |
| releasing copies every 8 ms in the simulator, as the real lab does | 1.29 to 1.52 s for a scenario, against 1.36 to 1.58 |

**A wrong guess:** that converting those arrays took 13 us a call. A profile showed that much, but it was the calls' own work.
The lab is under a third of a simulated `first.yaml`; the rest is the system's nodes.

**Known limits.** A token bucket's time never goes back, so packets that a slow worker brings late count as sent together.
Two workers can also spend the same token, if they reach a bucket within nanoseconds of each other.
