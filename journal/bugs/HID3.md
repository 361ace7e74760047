# HID3: A notice can be of the wrong kind, or at a sound switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_changing_topology.py`, `tests/lab/sim/test_notices_at_a_takeover.py`, `tests/lab/sim/test_reassurance.py`, `tests/lab/sim/test_piled_up_trouble.py`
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

**The wrong address.** Loopbacks that left a leaf for its only spine vanished there, and that spine's copies were a stranger's. `decap_limited` now needs a switch above whose copies arrive.
`unreachable` came when news of the probes that passed the spine uncopied had faded, in a decider of an older topology. A switch that was seen to forward so is now called off only once probes are seen to go round it.

**Found on the way.** Such a switch was also stored as off, so after a restart it had that notice for 5 s. It no longer is.

**The unlisted spine.** The notice said that probes are lost on its twin's links. It now says that they are lost at or beside it, and that the cause may be a switch that the topology lacks.

The checks accept that notice at an unlisted switch's twin, and `host_port_silent` for a firewall under one ToR of a pair.
