# B-U5: A switch's queue is blamed on the hosts below it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_host_ports.py::test_a_switchs_queue_is_not_blamed_on_the_hosts_below`
- **Found by:** a trial as a new user

**How it showed.** A queue of 20 ms at a leaf gave every rack below it `hosts_overloaded`.

**Cause.** Any late reply was put on its host.

**Fix.** Hosts are blamed only for 300 ms more than loopbacks take, which no switch is thought to add. For less, the notice is `slow_replies`, and lists both causes.
