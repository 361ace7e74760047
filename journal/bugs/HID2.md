# HID2: A sound switch is paged where another cause brings the same packets

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_same_packets.py`, `tests/lab/sim/test_sound_gear.py`, `tests/lab/sim/test_reassurance.py`, `tests/lab/checks/test_either.py`
- **Found by:** [the checks for false statements](../false-statements.md), in tests that passed

| what happens | the page | does it list the true cause? |
| --- | --- | --- |
| both leaves drop everything on their links to one ToR | the ToR is `down` | no |
| a ToR's only uplink is shut while its hosts answer 6 to 12 s late | the ToR is dead or switched off | no |
| a ToR's queue is full 40% of the time, and then drops everything | loss at that ToR | only among what is not ruled out |
| a spine goes off just as its twin begins to drop its share | filed under the spine that is off | yes, but the checks know no such pair of causes |

**Closed by weaker statements.** See [two-causes.md](../two-causes.md#causes-that-were-missing).

| case | now |
| --- | --- |
| the leaves drop everything | every page for a ToR that nothing gets to lists its uplinks as a cause |
| its only uplink is shut | in a fabric of two levels that brings the bytes of a ToR that is off, and the page now says "switched off or its uplinks shut". The late hosts only delayed it |
| a queue that is full 40% of the time | the queue is listed at every rate, and beside "that link or its switch" too, which it used to displace |
| a spine goes off as its twin begins to drop | the page was true already. The checks now accept it if the spine did fall silent within 2 s of its twin's fault |

**Not done.** A pod's only leaf gives the same packets as its uplinks too, and its page does not list them. No test shows the same bytes for the last case: its two causes take the same share of the flows, and not the same flows.
