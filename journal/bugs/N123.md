# N123: A quiet fault beside a faulty leaf is alerted late, or put on one link

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_hidden_faults.py::test_the_fault_is_found[two ToRs on the one sound leaf]`, `tests/lab/sim/test_claims.py::test_it_is_told_once_and_truly[and no wait for the other link, nor for what lost copies leave at the far end]`
- **Known issue:** While a leaf is faulty, quiet loss on a ToR below it may be alerted late or never, or as loss on the ToR's other link only.

**How it showed.** In the first test neither ToR is alerted. In the second the alert comes after 3.8 s, and names one link that does lose, so it says too little.

**Cause.** In both tests a ToR has two leaves, and one leaf's fault explains what is lost on that side.

- *Two ToRs on the one sound leaf.* Replies that are lost above a ToR name no leaf. The leaf that is known to lose 5% explains most of them, and
  "the other leaf eats them" comes within odds of 4 of the truth.
- *No wait for the other link.* The ToR's fault is put on one link. By reading, the leaf's fault explains the other, and the guard against
  hidden links holds back only updates.

**Not tried.** Count only the runs whose other probes name the sound leaf, and send more of those; and wait until the hidden link shows twice
the leaf's rate, which may take longer than the second test's 3 s.
