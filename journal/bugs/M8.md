# M8: A switch with two links on a side loses to a fault on each link

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_a_black_hole_on_the_way_into_a_tor_is_not_taken_for_a_fault_on_each_link`

**How it showed.** In `every-kind`, a 4.3% black hole on the way into a ToR with two uplinks was never alerted. Its margin stayed near 0.

**Cause.** The switch leads "a fault on each link" only by the cost of the second link. The links were given the best pattern for each
run, and the switch one pattern for all, so they gained from whatever chance did to a run.

**Fix.** A link to the suspect is held to the suspect's pattern, where that is random loss or a black hole (`rivals._put_faults`).
Queues and policers there are still rivals of their own. That fault alone is now alerted in 0.6 s. `every-kind` still fails, but only
for too many `partial` switches.

**A second cause.** A border that dropped all for both probers lost in the same way (`beside-loud:910012`). Loopbacks that were bound for its dead
links and lacked a copy counted for those links' far ends, and never for the border. They now count for neither; it is alerted in 1.8 s.
Test: `tests/lab/sim/test_total_loss.py -k both_probers`.

**Left as it was.** Against outages the links keep their choice, since a deep queue on each would look much like one.
Three such faults, each alone, were alerted in about a second.

**Attacked.** With 4% black holes on both leaves of a pod no ToR was named; nor were the leaves, which is the case of `ambiguous_loss`.
