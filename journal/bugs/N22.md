# N22: A prober's link is a stronger rival than it should be

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_a_probers_link_is_taken_to_carry_what_its_far_end_sent_over_it`

**How it showed.** While tracing `beside-loud:910012`: a prober's link to the suspected border was counted with a third of the probes that the
border had sent over it.

**Cause.** A prober's probes are not counted by port, so they were spread evenly over its links, while a trial sends most over one.

**Fix.** That link has at least the count of its far end (`probing._note_probers_link`). Loss at one prober or both, either way and from 0.3%
to 30%, still named no border in six runs.
