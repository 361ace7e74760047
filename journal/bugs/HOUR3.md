# HOUR3: At 1,200 switches, 0.01% loss at a ToR seldom gets its warning

- **State:** open
- **Kind:** late or missed
- **Test:** none yet
- **Found by:** [an independent record of one hour](../hours-record.md)

**How it showed.** Of 27 such faults, among others and failing nodes, one was warned of in 60 s. On a quiet fabric one of four was; at 55 switches, all four.

**Cause.** Not traced. In a large fleet `Trials.leisure_rate` gives all quiet suspects together a quarter of the probes, and the screen's bar rises with the number of switches.

**Fix.** None tried.
