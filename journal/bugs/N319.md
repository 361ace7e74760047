# N319: Two groups of nodes that reach the ledger but not each other both work

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cluster/test_split.py::test_exactly_one_group_goes_on`
- **Found by:** a tester of the fixes for N303 and N311

**How it showed.** On real processes, twice: a prober and an analyzer restarted with the same other secret. Two of three open alerts were resolved
while their faults lasted, and some new faults were never paged.

**Cause.** Nodes learnt of another group only from its messages, which they could not read. A cut between two machines would do the same.

**Fix.** `split.py`: a node that reaches no more than half of the analyzers reads the ledger's views. If new ones come from a group with none of its
nodes and a higher rank, it stands aside. The tester's case now pages all five faults within 1.2 s and resolves none. The test needs the new code, so
it was the real run that showed the difference.

**Cost.** Such a node reads the view twice a second.

**What a second tester found.** If all probers were with the fewer analyzers, the others did not look, and kept their copies: four of five faults were never paged.
A node that reaches no prober now looks too. The test's last case fails without that.
