# Ordinary networks

hopsight probes the Clos that lies inside a topology file, and reports the rest of the file as not probed, instead of refusing it.
The lab routes such a file by a table of distances, beside the arithmetic that it keeps for generated fabrics.
[wirings.md](wirings.md) goes on to probers under different switches, bonded servers, bundles, empty racks and hosts above the racks.

## The problem

Of nine topologies written as a new user would, `hopsight check` refused five, one mistake at a time and without a line number.
The lab could run none of the nine: it worked out each next hop from the switches' numbers, and needed dense addresses.

## What to accept

| option | for | against |
| --- | --- | --- |
| teach the prober and localizer each shape | tests peer links, and hosts on any level | both divide by a rack's size and pass over links within a level; not tried |
| drop the odd parts silently | no work | an operator would take them for watched |
| **drop them, and say so in coverage** (`topology/watchable.py`) | no shortest path from a prober to a probed host crosses them, so no probe moves | they are not watched |

An empty rack is `unobserved`. A switch above the racks that has hosts is `partial`, since it could drop all of their traffic
unseen. The ends of a peer link may be `healthy`, with the link listed as untested, like traffic within a rack. A bonded server cannot
be handled so: in the sample every server is one, and nothing would be left.

Not shown: what happens when real routing falls back on a peer link. The lab never takes a longer path, so it cannot tell us.

## The lab's routing

A table for every fabric would have meant one code path, but the quick way for unmarked trains depends on the arithmetic, and
Larkfield's drill on that. So only files use `dataplane/listed.py`: a byte for each pair of switches, and a scan of the ports at each hop.
For generated fabrics, `benchmarks/lab_throughput.py core` gave a median of 298 ns a probe before and 314 after, in six runs each on a busy machine,
where runs of the same code ranged from 256 to 605. No file of more than a dozen switches has been run.

Running the samples showed one place where the lab is too kind. Its prober picks a top-level switch that has a shortest path to the host,
and a real one picked any. If a rack lacked a link to one of them, its probes went by way of another rack, and on the Linux Clos `preflight` took its hosts for bonded.
The sender now has a list of the hosts that are not below each uplink.

## Measured

`benchmarks/each_switch.py`, with the rewritten localizer: 0.1% loss in each of four ways on each switch, one simulated run each.
No sound switch was named, and no fault that was not alerted read healthy.

| file | faults | alerted in 10 s | slowest of those |
| --- | --- | --- | --- |
| `rail-with-spines` | 40 | 40 | 3.4 s |
| `two-nics-two-ips` | 24 | 24 | 2.9 s |
| `two-ips-peer-link` | 24 | 24 | 3.3 s |
| `empty-rack` | 24 | 24 | 4.4 s |
| `parallel-links` | 24 | 24 | 9.7 s |
| `one-uplink-missing` | 24 | 23 | 9.9 s |
| `prober-under-leaf` | 24 | 21 | 6.8 s |
| containerlab's `clos01` | 12 | 2 | 1.0 s |

The four misses in the samples are all egress faults on a switch whose egress towards other switches is not copied, where one end has a single uplink.
`clos01` has one spine, one host in each rack and no egress copies. We did not trace these misses further.

## NetBox

The importer is a command that replaces the topology file, not a part of the nodes: they already reload a file, and a NetBox that is
down or wrong then cannot reach them. It reads each interface's `connected_endpoints` rather than the cables, so that NetBox does the tracing.
It has been tested against NetBox 4.7.3 with up to seven switches, and never with patch panels or at the size of a real site.

## Six more sites

They were written to be unlike the samples, and taken through `check`, `plan`, `mirror-config`, the lab's `preflight` and about 30 random faults in the simulator; two also through `up`.
Between them they had MLAG with peer links and bundles, a bonded prober, borders below probers in racks, an empty pod, hosts on a spine, three probers, plain gear, and names with quotes, globs and accents.
No sound switch was named.

| what failed | now |
| --- | --- |
| A file from a spreadsheet was refused: YAML made numbers of `0102` and `1.10`, False of `no`, and a number in base 60 of a MAC without letters. MACs with dots or hyphens, and a lone address, were refused too | a topology's YAML is read as text, and those forms are accepted |
| `check` warned every prober in a rack about the other pods | it no longer warns, since the sender keeps off such uplinks |
| With a prober on one ToR of a pair, the peer link put the other ToR among the spines | that link counts for no level. Loopbacks test the other ToR |
| A black hole at a spine below a prober's ToR was not paged | see [WIRE6](bugs/WIRE6.md) |
| A page for an empty rack said that one server was affected, and `verify` asked for east-west probes there | neither does |
| NetBox: a server with its address on a VLAN, a bridge or its loopback was left out. This was found by reading the importer | those are read. Tested against a stand-in only |

Left as it is: where a prober sits on a pair of ToRs whose servers are bonded, both read `partial`, which is 20 to 30% of so small a site. A dead empty rack gets only a notice, which the lab's checks count as a missed page.
