# Preflight

`hopsight preflight` runs alone on a prober's machine, sends about a thousand probes a second, and reads the copies from an interface or from pipes.
It writes what it measured of the mirrors into a copy of the topology. It measures mirrors' limits only on request. What else hopsight learns as it runs, such as DSCP modes, it only reports.
It has been run against the lab and against Linux with Open vSwitch, and on no hardware.

## Getting the copies

They go to the analyzers, which are on other machines.

| option | against |
| --- | --- |
| ask a running cluster | the cluster sends its full rate, which is what a first day should not do |
| a listener of our own on each analyzer | a new port, keys and a protocol, for one use |
| **a pipe from `tcpdump`** | the operator has to start it. The pcap reader now reads as the bytes come |

## Telling an egress copy without trusting the topology

The analyzers go by the switch's MAC, which is one of the things to be checked. So here an egress copy is a second copy from one switch, with a lower TTL or a layer fewer.
**A wrong guess:** that links could be read from consecutive TTLs of all ingress copies. With a wrong MAC in the file, egress copies passed for ingress, and three links were reported that did not exist.
Only each switch's highest TTL counts now, and a link must be seen twice.

## Policers

A test at hopsight's own rate would take a second for each switch. A burst of 100 finds only small buckets, and the report says what was tried: "pass a burst of 100".

`--limits` does send at such rates, to one switch at a time.

| choice | why |
| --- | --- |
| half a second to empty the bucket, then half a second that is counted; 4 s and half a second before a limit is given | one burst measures the bucket and not the rate |
| one probe for each of the two, sent over and over | building and decoding each packet in Python is far too slow. The token, not the time of arrival, tells them apart, since copies can be seconds late |
| a first step of 400 a second | it gives the copies for each probe, so a mirror that merely loses 30% has no limit |
| loopbacks, not probes to hosts | 30,000 a second would break `nic_cap`. So a switch without IP-in-IP is not measured |
| with `--copies`, another switch must have passed more | `tcpdump` drops unnoticed. So a top switch is measured only from an interface |

An independent test of the first version found five wrong answers.

| what it did | what came of it | now |
| --- | --- | --- |
| sent small probes | a policer that counts bits, as EOS's does, read about 13 times too high. The test on Linux hid that, since its queue was sized for those probes | large ones |
| sent 10 ms of probes at once | 20,000 read as 9,900 behind a bucket of 100 | runs of 24, as a trial sends |
| emptied the bucket for only half a second | a true limit with a bucket of a second was called exceeded | the last rate is repeated for 4 s |
| counted the copies that had come after 1.5 s | 10,000 read as 7,900 at a lossy mirror, and 8,200 at a late one | it allows for the loss at the first step, and waits while copies come |
| said "passed all that was sent" | also with 22% held back, or 95% lost | a bar of 15%, other words, and no answer where most are lost |

In the lab, limits of 5,000 and 20,000 are read within 6%. On Linux a `tbf` queue in front of Open vSwitch's ERSPAN port is read within 15%. The highest rate tried on real interfaces is 6,400 a second.

## Measured

Against the lab in virtual time, on the fabric of `tenth` with 1% of copies lost: 193,923 probes in 198 s, and no finding. All 1,200 switches, 8,896 links and 20,000 NICs passed.
It took 67 s of CPU and 640 MB, the lab's included. For Larkfield it plans 2.2 million probes in 6 s; that run was not made. `mirror-config --all` writes Larkfield's 36,000 files in 19 s of CPU.
