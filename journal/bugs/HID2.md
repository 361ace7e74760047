# HID2: A sound switch is paged where another cause brings the same packets

- **State:** open
- **Kind:** wrong answer
- **Test:** those that `tests/known_failures/HID2.txt` lists, in `tests/lab/sim/test_same_packets.py`, `test_sound_gear.py` and `test_reassurance.py`
- **Found by:** [the checks for false statements](../false-statements.md), in tests that passed

| what happens | the page | does it list the true cause? |
| --- | --- | --- |
| both leaves drop everything on their links to one ToR | the ToR is `down` | no |
| a ToR's only uplink is shut while its hosts answer 6 to 12 s late | the ToR is dead or switched off | no |
| a ToR's queue is full 40% of the time, and then drops everything | loss at that ToR | only among what is not ruled out |
| a spine goes off just as its twin begins to drop its share | filed under the spine that is off | yes, but the checks know no such pair of causes |

**Cause.** The first, third and fourth give the packets of a real fault. The second was not traced.

**Fix.** None tried. The first needs the leaves' links as a second cause.
