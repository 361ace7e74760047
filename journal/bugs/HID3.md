# HID3: A notice can be of the wrong kind, or at a sound switch

- **State:** open
- **Kind:** wrong answer
- **Test:** those that `tests/known_failures/HID3.txt` lists, in `tests/lab/sim/test_changing_topology.py`, `test_sound_gear.py`, `test_reassurance.py` and `test_piled_up_trouble.py`
- **Found by:** [the checks for false statements](../false-statements.md), in tests that passed

| what happens | the notice |
| --- | --- |
| the topology gives a spine an address that it does not have | `decap_limited` at the leaves below it, and `unreachable` at the spine |
| a pod's mirrors stop as its hosts drop everything, and its ToRs answer at their own addresses | `ambiguous_loss` at those ToRs |
| bonded servers begin to drop probes at their firewalls | `host_port_silent`, which says that they answer on another port |
| a spine that the topology lacks loses large packets | `ambiguous_loss` at its listed twin |

A rack of dead hosts was also called `hosts_off` for one reading, at three probes a second for each NIC. That run has changed since, with nothing mended for it.

**Cause.** Not traced.

**Fix.** None tried.
