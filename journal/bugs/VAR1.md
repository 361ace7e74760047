# VAR1: What varying the earlier fixes found, and is not mended

- **State:** open
- **Kind:** wrong answer
- **Test:** none. Each was seen once, or found by reading
- **Found by:** [varying the scenarios of earlier fixes](../varied-fixes.md)

| what happens | what is said |
| --- | --- |
| one member of each of a ToR's two bundles drops everything, with the copies | an update listed replies that the other bundle had lost, as probes lost on the first. Several copies of each were missing |
| the same, and an analyzer is paused | the alert paged again for its scope, though nothing had grown |
| a member corrupts 10%, and a prober is paused | it was paged as loss, and 5 s later again as corruption |
| by reading: a shallow queue is always full, and drops a few percent of all packets | a page for loss, with congestion ruled out |
| by reading: all the uplinks of a pod's only leaf drop everything | the leaf is `down`, and its uplinks are not listed |

**Cause.** The first three were not traced. The last two bring the packets of a real fault.

**Fix.** None tried.
