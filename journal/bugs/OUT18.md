# OUT18: A store that returns without its disk cannot copy from the only other one that is up

- **State:** open
- **Kind:** late or missed
- **Test:** none yet

**How it shows.** In the audit's run `together`, `store-0` comes back empty after 12 s, and `store-1` is killed half a second later, for 5 s. Only one store's process is down at any time,
yet nothing is written until `store-1` is back, and outcomes come up to 12 s after their probes. The drill's own verdict fails for that. Nothing is lost.

**Cause.** A store without its disk may not vote before it has a copy, and it copies only from a quorum. One store alone cannot show that it has every confirmed write.

**What was tried.** The drills' check was taught to count this as an outage, as the audit's does. That was undone: it is a limit of this design, and no proof says that every design has it.
Here the store that was left had taken part in every write of the last 12 s. If it could prove that, the empty one could copy from it. That was not built, since a mistake in it would lose confirmed writes.
