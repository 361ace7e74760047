# M6: A ToR without egress copies that drops 0.1% with its copies is never alerted while no host answers

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_tor_with_no_egress_copies_shows_by_its_numbers_what_it_ate_while_no_host_answers`

**How it showed.** In the simulator, with every host of the rack stalled.

**Cause.** `runs.stopped_at_tor` needed egress copies.

**Fix.** The numbers on the ToR's ingress copies show which probes it never copied. The alert came in 4.5 s. At that commit the
rack still got a false `hosts_off` notice, which belongs to X9. (Commit a377319.)
