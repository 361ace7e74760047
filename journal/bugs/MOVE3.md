# MOVE3: A cut between two probers breaks `nic_cap`

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cluster/test_detours.py`
- **Found by:** an independent check of the clients' record

**How it showed.** prober-0 lost its route to prober-1 and to one analyzer's machine. For about 2 s a NIC got 367 and 418 probes a second, with a cap of 300.

**Cause.** Each prober took the other for dead and took all the racks, until a localizer's list of probers corrected that. The message by which a rack's old prober gives way had to cross the same cut.
And the list is wrong too while the localizer that gives it is cut off from one of them.

**Fix.** Once a prober has missed a heartbeat of another, its letters to that one also go through every live analyzer, with their own headers (`cluster/detours.py`). So the two stay live to each other, and no rack changes hands.
In three runs the most that a NIC then got was 292.

Waiting for a localizer's word before taking racks over, or giving way whenever a peer falls silent, would have slowed every failover.

**Cost.** While a prober is down, each other prober sends each analyzer four more heartbeats a second. An analyzer of the last release passes nothing on, and counts them in `letters_of_unknown_kind`.
The simulator has no transport, so there the localizers' list still does the work alone, as it does where no analyzer reaches both probers.
