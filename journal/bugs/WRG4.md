# WRG4: A sound pod gets `ambiguous_loss` for large packets of one class

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_true_notices.py::test_a_pod_is_not_said_to_lack_large_packets_of_one_class_for_a_time_in_which_none_could_be_seen_to_pass`

**How it showed.** In `empty-racks:62000007`, at every ToR of a pod, a second after one of its leaves was switched off.

**Cause.** Only large marked loopbacks can show that such packets pass, and only a trial sends those. Meanwhile a few probes for busy hosts had lacked their ToR's copy.
The first loopback to die then made an outage of all the seconds in which none had been sent.

**Fix.** For that kind of traffic, the notice counts only from the first loopback that died (`evidence/pods.py`).
