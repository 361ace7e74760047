# OUT25: While the localizers are short of CPU, an alert can miss that its fault has grown

- **State:** open
- **Kind:** wrong answer
- **Test:** none. It showed once, in a starved audit at 1,200 switches
- **Found by:** the outside check of the promises

**How it showed.** In `crowded --seed 85701`, on 12 busy cores, a ToR with an open critical alert for 0.13% lost 30% for 22 s. The alert never gave the new rate, and did not page again. The same case held on an idle machine.

**Cause, by the logs.** All three localizers proved the new rate, after 5 to 13 s. But each had 65 to 83% of a core's work, so their passes took about as long as the 0.6 s after which a standby takes over, and the cell kept changing owners.
An update needs two proofs in a row at the owner, of which the last is under a second old. Two localizers got that far as the fault ended, and neither event reached the ledger. Why they did not was not traced.
