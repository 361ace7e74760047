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
| half a second to empty the bucket, then half a second that is counted | one burst measures the bucket and not the rate |
| one probe for each half, sent over and over | building and decoding each packet in Python is far too slow. Copies are grouped by their source and last bytes, and one of each group is decoded. The token, not the time of arrival, tells the halves apart, since copies can be 0.8 s late |
| a first step of 400 a second | it gives the copies for each probe, so a mirror that merely loses 30% has no limit |
| loopbacks, not probes to hosts | 64,000 a second would break `nic_cap`. So a switch without IP-in-IP is not measured |
| with `--copies`, another switch must have passed more | `tcpdump` drops unnoticed. So a top switch is measured only from an interface |

In the lab, limits of 5,000 and 20,000 are read within 6%. On Linux a `tbf` queue in front of Open vSwitch's ERSPAN port is read within 15%. The highest rate tried on real interfaces is 6,400 a second.

## Measured

Against the lab in virtual time, on the fabric of `tenth` with 1% of copies lost: 193,923 probes in 198 s, and no finding. All 1,200 switches, 8,896 links and 20,000 NICs passed.
It took 67 s of CPU and 640 MB, the lab's included. For Larkfield it plans 2.2 million probes in 6 s; that run was not made. `mirror-config --all` writes Larkfield's 36,000 files in 19 s of CPU.
