# SIX3: With IPv6, some faults are paged late or not at all, and some gaps have no notice

- **State:** open
- **Kind:** late or missed
- **Test:** none yet
- **Known issue:** Loss of IPv6 at a switch that has no IPv6 address may not be paged. Nor may loss of only the largest packets between switches, where there is no IPv4.

| case | what happens |
| --- | --- |
| the hosts have both families, and the switches only IPv4 addresses | they read `partial`. 0.1% of IPv6 at a leaf was not paged in 18 s |
| IPv6 alone, and loss from 1,400 bytes on a ToR's way up (`ipv6:83800003`) | no loopback is so large there, so it harmed no probe. The campaign still counts it as due |
| bit errors on what one host sends (`ipv6:83800001`); outages of 0.1% in IPv4 alone (`dual-stack:83800005`) | no page |
| a border drops all east-west packets of one class in IPv6, with their copies (`dual-stack:83800006`) | paged after 14.1 s |
| 0.1% of IPv6 towards a rack of eight hosts | paged in 2.9 s, but "IPv6 only" came after 11.6 s. The other family's arm gets about a third as many probes |
| a switch ends no tunnels of one family | it reads `partial`, with no `decap_limited` notice |
