# One list of faults for each alert

A switch's alert resolves only when every fault that was proved during it has been seen to end, by probes like those that it lost.
A new proof replaces an earlier fault only if the two are names for the same losses.
The list is stored with the alert, so a localizer that takes over tests the same faults.
