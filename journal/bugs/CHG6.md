# CHG6: At 12,000 switches on one machine, constant changes of topology make the probers shed

- **State:** open
- **Kind:** late or missed
- **Test:** none yet
- **Known issue:** With all of 12,000 switches' nodes on one 32-core machine, a topology that changes every 2 s makes the probers shed. About half of the switches then read `partial`, and some alerts and all-clears are late.

**How it showed.** `drills/larkfield-changing.yaml`; [cost-of-a-change.md](../cost-of-a-change.md#at-12000-switches) has the runs. It needs the whole machine, so no test shows it.

**Cause.** Not profiled. Every node still makes all its tables anew for each version, and a changed switch doubles its cell's cost for 12 s. The system took about 1.7 cores more while it sent far fewer probes.
The machine's host was short of cores too, by which two of three runs without any change shed as well. A prober's preparing also shares the interpreter with its sending, so it may shed with cores to spare.

One alert was still open 60 s after its fault. A small simulation of a like fault resolved it after 49 s, and after 46 s without changes. A successor keeps the clean spell, but gathers its own odds.

**Not tried.** A run on separate machines. A longer rest between versions at that size, since a new host's port waits up to a minute anyway. Reusing the untouched cells' tables. Preparing in another process.
