# Probes that reach every member of a bundle

A switch with a bundle for an uplink gets large loopbacks that it unwraps completely. They go home as plain TCP, which any switch spreads over the members by its ports.
Only probes that spread so may end a bundle's alert. Where none can come down a bundle, since no host is below it, the switch is not healthy.

## The problem

A pinned loopback's outer header has the prober's address and the next switch's, and no ports. Replies have ports, but are small. So with two probers and four members,
at least two members never carried a large packet upwards ([ALR1](bugs/ALR1.md)), and a change of prober changed which member was being tested ([ALR2](bugs/ALR2.md)).

## How switches hash IP-in-IP

| gear | what it hashes | source |
| --- | --- | --- |
| SONiC | its tests expect the inner addresses and ports, on T1 switches and with one layer. Broadcom platforms without inner hash fields fail them | sonic-mgmt, `test_ipinip_hash`, and its issues 7569 and 18751 |
| SONiC on VPP | the outer header; one layer further in only by an option | sonic-platform-vpp, pull request 234 |
| Linux bonding | MACs by default, and the outer header with `layer3+4`. Only `encap2+3` and `encap3+4` look inside | the kernel's commit 32819dc1 |
| EOS | addresses, and ports for TCP and UDP, with selectable fields. We found no statement for IP-in-IP | Arista's notes on LAG hashing |

Looking one layer in does not help: a pinned loopback's second header has no ports either. So the lab's bundles, which hash the outer header, are a fair case, and were not changed.

## Options

| option | why, or why not |
| --- | --- |
| vary the inner ports | already done, and no help on the gear above |
| vary the outer source address | each prober would need a block of addresses, and every switch new mirror rules and tunnels. It would do nothing until they had been loaded |
| vary the outer TTL or ID | few switches hash those |
| address the outer header to a switch further up | as many flows as there are such switches, which may be two |
| never call a bundle healthy | true, but pages nobody |
| **leave out the layers for the way home** | needs no change to a switch. The way home is then known only from copies, as for a reply |

Only the last was built. Such a loopback has `ROUTED_HOME` for its NIC. Its run has one flow, so that the others show where a lost one was going. From its turn on it is counted with the routed probes,
and a fault that spares pinned probes was already one that could be supposed.

## Wrong guesses

- **That a member's loss looks random.** A run keeps to one member, so 30% on one of four looks like a queue that is full a quarter of the time. One fault in four became a warning of congestion.
  A run is now judged by the rate that one member could have.
- **That the checks for policers could stay.** A member that drops every large packet takes whole runs of loopbacks, and was never paged. A policer would take pinned ones too, and the ends of runs.
- **That a run which dies whole could be left out,** since its next hop is unknown. That would count an outage's probes and not its losses, and was dropped before it was built.

## Cost

Each switch with a bundle for an uplink gets as many more large probes as the promise needs, times up to 1.4. It ends that many more tunnels, and so does each switch on the way down to it.
A fabric without bundles gets the same probes as before. Each row of a plan is 48 bytes, where it was 40.
A prober sends them pinned while any live analyzer or localizer is of a build that lacks the column, since that would misread their copies.

## Left

On four seeds of `bundles` in which a faulty member read healthy, none does now. Two members are still not paged: 0.16% in `bundles:62000007`, and a black hole of 24% in `bundles:62000011`.
In `bundles:62000016` an alert's rate swings between the member's and a tenth of it, in six updates.

## Not known

No hardware has carried them. Their source and destination are both the prober. So are those of every loopback on its last hop, but these cross several switches so, and some chips can be set to drop such packets.
