# TRU13: Sound switches are paged for a prober's own loss, where mirrors cannot be measured

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unmeasured_mirrors.py::test_no_switch_is_paged_there_for_the_replies_that_a_prober_loses`, `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[lossy-prober-unmeasured-mirrors]`

**How it showed.** `innocent:9100013` at 376c569a paged three ToRs and a leaf, all sound. One prober lost 1.2% of its replies, every mirror was policed to 10,000 copies a second, and the spines ended no IP-in-IP.

**Cause.** Only loopbacks measure a mirror above the racks. Here they die at the spines, so policed mirrors read sound. A reply that the prober lost then seems to have died where its copies stop.

**Tried, and not kept.** A loss did not count as sure if the next switch copied none of the later probes of its run either. The four pages went, and a spine was paged instead. With the rule widened, a leaf was. Another veto will not do.

**Fix.** In two parts, both in what is known of a mirror:

- The analyzer threw away the one sign that a mirror was overrun just then: later probes of the run got home, and it copied none of them. A loss now carries that count. Where any mirror is known to be policed, two or more mean that a missing copy there says nothing (`mirrors.chance_missing`).
- Once a mirror that no loopback passes has missed the last eight copies of a routed run, routed runs measure it (`analyzer/tallies.py`). Only a copy shows that a run took the switch, so they count from their second copy on. Its limit is then learnt like any other.

| `innocent:9100013` | sound switches paged |
| --- | --- |
| before | 4 |
| the first part alone | 2: leaves, for a stalled rack's late replies, which have no run around them |
| both | 0 |

**A wrong guess.** That all the losses are one prober's shows nothing, since a rack's routed probes all come from one. The control was there already: the prober is a rival in every weighing, by its losses of the same moments. It had lost only because the mirrors made it seem 10,000 times less likely.

At first both parts acted on any fabric, the second from four copies. Mirrors that merely lag miss that many by chance.

**Not covered.** Routed runs cannot show those that a mirror misses whole, so its share reads too low. Sprayed runs measure nothing above the racks.
