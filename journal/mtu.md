# Finding a link that passes no jumbo frames

`preflight --mtu` pins loopbacks of that size to each link, from the top down and only over links that have passed, and bisects the size for each one that fails.
The running probers still send at most 1,500 bytes. So a wrong MTU is found when someone runs `preflight`, and is never paged.

| option | why not, or why |
| --- | --- |
| large probes of the fabric's MTU | six times the bytes for the same promise, 2.2 Tbit/s at 12,000 switches, and copies too large for most management networks |
| a few unmarked jumbo rounds from the running probers | the right end state. But 1,500 is a constant of the patterns, the rings' cells, stored plans and the lab's buffers, all of which the main job runs on |
| the `mtu` leaf over gNMI | it says what is configured, and only for switches |
| **`preflight`** | it already writes single probes on packet sockets, and an MTU changes only with cabling or configuration |

Only the last was built. The payload is zeros, so the checksum of a small probe needs only the added length.
It is tested on the Linux Clos, in both families, since the stand-in network carries no packet of over 1,500 bytes. For that reason no campaign draws it.

A first version also sent each server twelve routed probes of the full size, whatever else had failed. With seven of a ToR's eight uplinks too small, that would name one sound server in five. They now go only when every link has passed.
