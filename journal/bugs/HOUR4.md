# HOUR4: An api node's memory was still growing after an hour

- **State:** open
- **Kind:** other
- **Test:** none yet
- **Found by:** [an independent record of one hour](../hours-record.md#memory-and-disk)

**How it showed.** With 857 alerts and 481 changes of topology, the api node that was not restarted grew steadily from 642 MB to 980 MB. The analyzer's growth had nearly stopped, at 1,700 MB.

**Cause.** Not traced. It may be caches that had not yet filled, so this shows neither a leak nor a bound.

**Fix.** None tried.
