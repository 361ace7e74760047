# K10: In both large audits, one reading was blind just as an api node failed

- **State:** open
- **Kind:** other
- **Test:** none. It has shown only in audits of 1,200 switches or more on real processes, which need 20 to 32 idle cores
- **Found by:** the outside check of the promises

**How it showed.** 1 of 257 readings, a second after an api node's pause; and 1 of 377, as one was cut off. See [the check](../promise-check.md#the-last-check).

**Cause.** Not traced. A node that wakes or is cut off rightly reads blind. The check then wants an answer from the other within 0.6 s, and would have counted a blind one as a second failure.
So the other's answer may only have been slow, on a full machine. That is a reading of the check; the runs were not repeated.

**Traced once.** In `crowded --seed 85703` one api node was paused 2 s after the other had been started again. That one answered within 20 ms, and rightly read blind for the first second of its life. So two failures overlapped, though the scenario has only one at a time.
