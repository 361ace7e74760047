# N752: A shut link is paged beside a dead border whose rate reads low

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_loud_neighbours.py::test_a_link_is_not_named_for_its_old_losses_once_it_has_come_to_read_as_shut`, `::test_a_switch_that_passes_nothing_takes_all_routed_probes_whatever_its_rate_reads`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:8100031` border-0 drops everything, and the link from tor-0-8 to border-2 is shut. That link was paged at 10.2 s, and never got its `link_shut` notice.

**Cause.** There are two. With policed mirrors the dead border's rate read 38% to 62%, too low for the replies that died on their way to it to be put down to it. They were put on the shut link, which read as dead.
The check refuses a dead link that routing goes round the other way. But it asked that only while the link read as dead. When the link came to read as shut, its old losses still counted, and passed.

**Fix.** A switch that has a proved loud fault and has passed no probe since its links stopped takes all the routed probes that are sent to it. And the check asks about the other way whatever the link reads as.

**Cost.** A lossy link that is shut just before its proof, beside another troubled link, gets no alert.
