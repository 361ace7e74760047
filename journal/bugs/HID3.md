# HID3: A notice can be of the wrong kind, or at a sound switch

- **State:** partly fixed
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

**The pod is mended.** Its notice said that no ToR gets any packets. That is no longer said while one of them answers at its own address, or a host there answers late.

**The firewall's notice is true.** The lab puts that firewall on the NICs under one ToR only, and the servers do answer through the other. The text now lists a firewall too. The check does not know that cause for this kind, and was left as it is for a second reader.

**Not traced:** the two cases in which the topology is wrong.
