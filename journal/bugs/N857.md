# N857: Short of CPU, a sound spine is paged for its link to a dead leaf

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_link_to_the_dead.py`
- **Found by:** a tester of the operator's tools

**How it showed.** Three times, with real processes on a starved machine. A leaf was dead and paged as down. 19 to 108 s later the spine above it was paged for
about 1% on their link, and that alert stayed open while the leaf was dead (P14, P15).

**Cause.** The probes died at the leaf, but both of the spine's copies of 11 to 32 of them were missing when they were weighed. Why they were missing, and why
the check before an alert did not allow for that, has not been traced. Injected loss and delay of copies did not repeat it.

**Fix.** No alert is opened for a link while its far end is alerted as down and was still losing probes at the time. Such a link carries nothing anyway.
The test hands the localizer such a proof; the starved run was not repeated.

This is the same bug as [N556](N556.md), whose fix is in the check before an alert. Both guards stay.

**Cost.** A link that really is bad is alerted only once its far end is back. A proof that names no link is not covered.
