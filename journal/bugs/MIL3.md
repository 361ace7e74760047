# MIL3: At a million NICs, a ledger that has become slow can stay so, and hopsight blind

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/ledger/test_repeats.py`
- **Found by:** [run 7 of `million`](../million.md#the-second-runs), and then on one machine by an independent test under stress

**How it showed.** On 53 machines, the stores' lead moved to one whose host withheld over a fifth of its time. Every switch without an alert then read `blind` until the run was stopped, with 170 to 300 proposals waiting at each store.
On one machine, behind a proxy that passed 1.5 times the usual requests, one stall of 3 s blinded hopsight for good: the nodes sent 150 requests a second in place of 96.

**Cause.** Every call with no answer in 0.2 s was sent to the next store too, up to seven times. A write whose lease had run out was also sent again for 2 s, at a commit each time.

**Fix.** [One call of a process at a time is repeated](../repeats.md), until a later one has been answered. Behind that proxy, with a fifth to spare, hopsight sees again as the stall ends.

**Cost.** If every store has been silent for over 3.5 s, a call can wait 1 s at a dead one, where it waited 0.2 s. It was not run again at a million NICs.
