# B-V5: An alert is still open a minute after its fault

- **State:** fixed
- **Kind:** wrong answer
- **Test:** the last three in `tests/localizer/test_all_clear.py`, and that of [N674](N674.md)
- **Found by:** a sweep of new seeds

Four alerts in three runs had two causes.

**Another cause's losses ended the clean spell.** In `production:5200017` and `:5300016` a faulty neighbour lost probes, and in `:5300029` a policer of IP-in-IP did. Each explained them over a thousand times better.
But a weighing always leaves the supposed fault a share, and three losses' worth began the 30 s again.

Such losses are now *masked*: they count as a gap, since they could hide some of the fault's own. The spell begins again, but ends at the latest 50 s after the last sure loss.
The other cause must be known to be there: a proved fault, a learnt policer, or a full queue that is needed even beside the fault.

A first version masked whatever a full queue explained better by odds of 3. That is exactly what a queue wins by where runs are single probes, so a steady 2% loss was masked. The bar is now 4.5, and a queue needs long runs.

**No probe could show the end.** In `:5200017` a ToR that dropped everything seemed to police loopbacks, and a policer is remembered for 60 s. Its fault had been placed on the way that only loopbacks take.
That limit is now forgotten once the fault has stopped.
