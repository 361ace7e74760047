# N81: Corruption on one link is put on its whole switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right[corrupting-link]`

**How it showed.** In `production:2600211` an alert named the link rightly, and was updated to the whole switch 1.6 s after the fault had ended. The test is that
seed, cut to 18 s. In `real-gear:2600202` corruption at one host's port was a `warning` for the whole ToR. That was not traced: with
the fix the port is named from the first, but the code has changed in other ways since.

**Cause.** A prober began to lose probes. Those that were last seen leaving the switch could have been the switch's too. Its damaged probes proved a fault
in any case, so a fault of the whole side came free, took half of each of those losses, and fitted better than the link.

**Fix.** Where most of a fault's sure losses are damaged probes, its place is fitted to those alone. The test failed without the fix.

**Cost.** One more fit and weighing for such a fault. Plain loss elsewhere in the same switch is left to the search for a second fault ([W13](W13.md)).
