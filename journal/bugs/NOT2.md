# NOT2: `ambiguous_loss` comes and goes, mostly at a switch that is already paged

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_loss_is_not_called_ambiguous_at_a_switch_that_is_paged_for_it`, `tests/localizer/test_notices.py::test_a_neighbours_fault_that_did_not_explain_ambiguous_loss_does_not_end_its_notice`

**How it showed.** On real processes, and in `empty-racks:62000006`: six times in 40 s at a ToR with an open alert.

**Cause.** A trial that waited long for a rival gave the finding even with a proved fault at hand, its own included. That same fault refuted it in the first view without the finding.

**Fix.** A switch with an alert gets no such finding. A fault nearby refutes only a finding that was made without it.
