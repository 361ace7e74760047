# N260: At full size on a full machine, one alert gave a wrong rate

- **State:** open
- **Kind:** wrong answer
- **Test:** none: it was seen once, on real processes at 12,000 switches, and the record was not kept
- **Found by:** a run of `larkfield` for [X13](X13.md)
- **Known issue:** On an overloaded machine an alert's loss estimate can be off by more than a factor of 4 (seen once in 184 alerts, at 12,000 switches).

**How it showed.** `alerts_precise` failed for event 125, on tor-140-30, in the run that had 286 of 300 faults in time. The other runs for X13 did not fail it.

**Cause.** Not traced. A count that runs on past its fault's end understates the loss. Whether weighing a followed fault less often, which came with X13's fix, makes that likelier is not known.
