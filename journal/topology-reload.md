# A new topology, and maintenance

**The problem.** Switches and NICs are numbers in every array, letter, plan and alert. One added switch renumbers the
rest, and a number read under the wrong topology names the wrong switch. Machines get the file at different times.

| option | why not, or why |
| --- | --- |
| numbers that never change, handed out by the ledger | no gap in watching; but levels and racks are ranges of numbers in every hot loop |
| rebuild inside the process | the old core's ledger callbacks and sockets outlive it, and parsing holds the GIL while packets wait |
| **check in a child, then `exec`** | the same path as recovery from a crash, which the drills already exercise |

Only the last was built. Its cost is a gap, which coverage shows. With 16 switches and 10 processes on four shared
cores, 8.2 s passed from the first prober's `exec` to the last localizer's start. It has not been measured at 12,000.

**The order needs no coordinator.** All at once would orphan the batches in flight, and by our arithmetic seal some
after 10 s. So a prober first reports what it has out; analyzers and localizers wait until no prober with their
fingerprint is live; API nodes wait until they are blind. A half-finished rollout keeps watching with the old probers.

**Where numbers outlive a process:**

- Letters carry the fingerprint, and are dropped if it differs, so such a peer is not even live.
- Coverage carries it. The old check, by length alone, would have passed a reordering.
- Plans carry it, so `trace` and SQL give no target for an old probe rather than a wrong one. Keeping old topologies
  in the ledger would restore those; that came [later](stored-topologies.md), with another order of changing.
- An alert's recheck flows are addresses. Flows that are gone are dropped, and a tour through the switch is added,
  since new hashing may take the rest elsewhere.

## Maintenance

Leaving the switch out of the topology would cost a gap, and pin its loss on its neighbours. So the localizer
convicts it as usual, and only the alert is held back. The ledger's transaction refuses a `firing` while the key exists,
so none can slip in before the localizer hears of it. When the work ends the conviction is forgotten, and any
loss must be shown afresh.

## A false alert that the test found

The first run of the maintenance test, on overloaded cores, raised an alert for a healthy border. Its evidence: 6 of
3,000 probes with no copy at all, on a tour that crossed a leaf with 1% loss three times, while 12.5% of the border's
copies were missing. The localizer takes copies to be lost one by one, so that missing all of a probe's is impossible.
Late copies go missing together, and then 12.5% of the 90 probes lost at the leaf would look like that. That is our
reading of the alert; we did not reproduce the run. Now a probe without a trace is no clue if an *answered* probe of the
burst has none either (`analyzer/trails.py`). Copies that vanish together from only some switches are still not modelled.
