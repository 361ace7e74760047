# LEAF2: Two sound leaves were paged once, beside a dead ToR and a lossy one

- **State:** open
- **Kind:** wrong answer
- **Test:** none; it showed once in six runs
- **Found by:** an independent test of pages in an outage of the ledger, on real processes

**How it showed.** A pod had two ToRs, one dead and one losing 2%. A ToR of the other pod lost 2% in its maintenance. Both leaves of the first pod were paged as critical, 17 s after the death, while the stores were starting again. The nodes were of two releases. A second such run did not show it, nor did four with only new nodes.

**Cause.** Not traced, and not run at `ce5227de` alone. With one ToR left in the pod, few routes tell that ToR from the leaves above it.

**Fix.** None yet.

**Narrowed.** Both proofs came about 3 s after the probers had run out of probe IDs, at rates of 39% and 100% that their tables did not bear out. By then the ToRs' faults were no longer known to go on.
The simulator did not show it in 98 runs of that pod: 8 plain, and the rest with probing paused, stuttering or out of IDs, or with the nodes paused.
