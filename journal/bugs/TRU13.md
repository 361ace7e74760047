# TRU13: Sound switches are paged for a prober's own loss, where mirrors cannot be measured

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_unmeasured_mirrors.py::test_no_switch_is_paged_there_for_the_replies_that_a_prober_loses`
- **Known issue:** Where the spines end no IP-in-IP and the mirrors are policed, sound switches can be paged for replies that a prober itself loses. Look for a `prober_loss` notice first.

**How it showed.** `innocent:9100013` at 376c569a paged three ToRs and a leaf, all sound. One prober lost 1.2% of its replies, every mirror was policed to 10,000 copies a second, and the spines ended no IP-in-IP.

**Cause.** Only loopbacks measure a mirror above the racks. Here they die at the spines, so policed mirrors read sound. A reply that the prober lost then seems to have died where its copies stop.

**Tried, and not kept.** A loss did not count as sure if the next switch copied none of the later probes of its run either. The four pages went, and a spine was paged instead. With the rule widened, a leaf was. Another veto will not do.

**What it needs.** Measure those mirrors from routed probes. Also weigh that all of the losses are one prober's.
