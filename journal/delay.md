# Round trips, and naming a standing queue

Each prober times a fixed number of its replies a second, outside the loop that matches them, and leaves percentiles in the ledger every 5 s.
A port has a standing queue if every timed loopback through it was late, while each other port on their ways has since passed a quick one.
It is a warning and no `Notice` of `/coverage`, whose readers know a fixed list of kinds.

| how to time | why not, or why |
| --- | --- |
| a histogram in the matching loop | a random write for each of three million replies a second |
| a spare byte in each probe's row | cheap, but not free, and a second pass must read it |
| the mirror copies' time stamps | ERSPAN II has none, and the switches' clocks differ |
| **every n-th reply, copied out and timed later** | 17 ms a second for 20,000, beside 3.5 million probes a second, with the lab emptying the caches. A prober that sheds takes a tenth |

A round trip counts from when the probe was due, since nothing records when it left. So only slices that left on time give one.

**Naming the port.** The first plan was a share: a port is queued if 95% of its loopbacks are late. A zigzag crosses a pod's leaves five times, so beside one queued leaf of two, 97% of
the loopbacks on every sound port are late too. What clears a port is one *quick* loopback, within half a millisecond of the fastest hundredth: no queue on its way can have been standing.
*Late* is measured from the first reply to the same step, which cancels the prober's own lateness. A port needs 20 late ones in a row, or more if most loopbacks are late; five seconds of them; and three
whose other ports were all cleared afterwards.

On real processes that were short of CPU, with round trips of 4 ms at the median, a queue of 4 ms on one leaf's four downlinks was named on the three whose ToRs were alive, and nowhere else.
In the simulator a queue that is full for three tenths of the time, and a rack of slow hosts, name nothing. Eight seeds of `production`, `real-gear` and `innocent`, 33 s each, named nothing.
With one of Larkfield's eight probers, a leaf's port towards a ToR was named after 40 s. No uplink had been by then, of a leaf on which the lab was to queue 4% of them.
If every way into a rack is queued, no loopback clears its uplinks and no port is named. The heat map still shows it.
