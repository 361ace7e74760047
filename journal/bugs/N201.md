# N201: A switch that comes back dead is paged late, or its sound neighbours first

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_back_but_dead.py`
- **Found by:** an attack on the fix for L19

**How it showed.** A switch was off, and then its links came up but it forwarded nothing. A leaf that had been off for 60 s was paged only after 37 s. Below such a spine,
every leaf was paged for a black hole before the spine was.

**Cause.** The first came with [L19](L19.md)'s second fix: a link kept count of all the loopbacks that had died on it without an egress copy, so it took a third as long again to
believe those with one. The second is older. A shut link takes a second to read as dead, and meanwhile the replies that died on it were put on the leaf.

**Fix.** A link goes by its last eight deaths. And a shut link on which routed probes have begun to die counts as one that may be dead. Both cases of the test failed without the fix.

**What failed.** Only demanding that loopbacks cross that link too. They do, and die there, which is no evidence while it reads as shut.
