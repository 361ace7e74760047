# L16: Too few sound switches read healthy

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_policed_fabrics.py::test_a_sound_fabric_with_policers_reads_healthy`, `tests/localizer/test_healthy.py::test_what_a_policer_takes_when_it_is_first_met_counts_against_no_spine_but_hides_no_fault`; what is left: `tests/lab/sim/test_policed_fabrics.py::test_sound_switches_read_healthy_while_a_fault_waits_for_its_copies`
- **Known issue:** Many sound switches read `partial` at and next to policers of IP-in-IP, under policed mirrors while there is a fault, or where there are many faults: in the audit only 20 to 32% read healthy, and 80% is promised.

**How it showed.** The median share of healthy switches was 20 to 32% in three audits, and 60% in a simulated one. The test has 16 switches and
no fault, with every mirror and the ToRs' IP-in-IP policed. All read healthy from 4 s to 9 s, and then none does for 10 s.

**Cause.** In the test, a false suspect's trial overran three ToRs' policers for a second, until their limits were learned. They took the baseline's loopbacks too, and each of
those counted against every switch on its route for 9 s.

**Fix.** Switches two or more levels above a policer that has just been met get a second test. It leaves out the unmarked loopbacks that were lost through that policer in
those 3 s, and gives no credit for any probe of those seconds; all other losses count. It needs twice the odds. The first test was an expected failure until then.

**What is left.** The policing switch and its neighbours still read `partial` for 9 s. In the simulated audit most were ToRs that failed their loopback test; by reading, because one lost
zigzag counts against every ToR on it. No fix was tried for that, and the audit was not run again.
Under policed mirrors, what a fault takes from the baseline counts against each switch on those routes until the fault is proved. Marked probes would clear them, but each needs 700 a second, at
up to six copies each, which is half of such a mirror. In the last test 57% of the undisturbed switches read `partial`. See also [X12](X12.md) and [N124](N124.md).

**On a busy machine.** In the check at 16b72cd, on starved cores, one short overflow at one analyzer made nearly all of 207 switches read `mirror_lossy`, and three runs had medians of 0, 76 and 69% healthy.
