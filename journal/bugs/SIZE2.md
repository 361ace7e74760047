# SIZE2: Very short outages were once said to take mainly large packets

- **State:** open
- **Kind:** wrong answer
- **Test:** none. `production:65000023` showed it at `6020a889`, and no longer does, since its draws have moved
- **Found by:** the check for false statements, in a pinned simulation

**How it showed.** Among many faults, a border lost 0.1% east-west in outages of 0.05 ms, whatever the size. It was rightly paged, and 15.7 s after the fault began an update said that the loss was mainly of large packets.

**Cause.** Not traced. The fault had ended 3.7 s before that update, so small probes that were sent after its end may have counted as spared.

That guess is unlikely. Sizes are compared moment by moment, and a moment with no loss counts for nothing. Built by hand, 2 s of lost large probes and then 3 s of spared small ones gave no size.
