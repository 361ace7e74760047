# X6: A fault that is due a page stays a warning

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_crowding.py::test_quiet_suspicions_wait_while_a_fault_needs_the_copies_of_a_policed_neighbour`, `tests/localizer/alerts/test_rise_to_critical.py::test_the_rate_of_a_fault_that_eats_its_copies_allows_for_those_that_the_hop_before_misses`

**How it showed.** In `production:700004`, `:700013` and `real-gear:700005`, faults of 0.1% fired as warnings at 0.04% to 0.05%, and
rose late or not before they ended. `production:700017` no longer reads healthy wrongly, and did not before this fix either.

**Cause.** Traced in the first. A probe that is dropped with its copy is put on a switch only if the hop before copied it, but every probe
that passes counts. Trials of quiet suspicions overran the policed mirrors of the borders, which then missed up to two thirds of their
copies. In the other two the fault, run alone, paged after 11.2 s and 6.5 s; the first of those took 8 s to get the right trial.

**Fix.** Quiet suspicions get no probes for up to 10 s while such a fault is being proved beside a policed mirror. On 18 seeds of the
first 15 s of `production:700004`, that fault was late 3 times, against 11 before; the other six faults 2 times, as before.

**Cost.** Warnings for quiet loss wait meanwhile.

**Second fix.** The count of probes did not allow for the copies that the hop before misses. The losses that [N460](N460.md) sets aside now measure that share, but for no
more than the mirror was seen to miss, and less what the count already allows for. So the rate is raised only if both agree:
`tests/localizer/test_uncopied.py::test_loss_that_never_pages_does_not_read_higher_below_such_a_mirror`. The second test above was an expected failure until then.
