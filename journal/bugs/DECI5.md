# DECI5: On dual stack, loud loss of one family's loopbacks was never paged

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_one_family.py`
- **Found by:** an independent test of the core, on real processes

**How it showed.** A ToR with no hosts dropped 5% of IPv6 and was not paged, though 0.3% was. Nor was a ToR that dropped all packets of 1,400 bytes on their way up, since only IPv4's loopbacks are still so large there.

**Cause.** Any loss of 1% or more that took one family's loopbacks and no routed probes was taken for a switch that has stopped ending that family's tunnels.

**Fix.** Such a switch passes none of them. So the doubt is lifted if loopbacks get through just after others of their run were lost, or if small ones pass while the large ones are lost. A suspect that loses all large ones of a family is now sent small ones of it.

**Cost.** 2,000 more marked probes a second for such a suspect, until it is proved.

**Limits.** Loss of all of a family's loopbacks, where no routed probe passes, leaves the same copies as a tunnel that stops, and reads `partial`. Outages at a rack with no hosts are not paged with one family either: see [K9](K9.md).
In simulations, a tunnel that stopped for 0.3 to 9 s paged nobody, and nor did a policer of one family.
