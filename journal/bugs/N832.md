# N832: A dead ToR's alert is rewritten as a fault of its link to a sound leaf

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_off_pod.py::test_a_dead_tor_stays_down_when_one_of_its_leaves_drops_all_going_down`
- **Found by:** a tester of the core, on real processes

**How it showed.** A ToR was dead, and alerted as `down`. One of its two leaves began to drop all that goes down. Half a second after that leaf's page, the ToR's alert became a black hole on its link to the other leaf, on 3 seeds of 3.

**Cause.** The leaf's known fault took over the ToR's losses on one link. All that were left came in by the other, and so that link fitted best.

**Fix.** A switch that was proved dead stays so, as a whole, for as long as it shows no sign of life (`_is_still_dead`).

**Cost.** None known.
