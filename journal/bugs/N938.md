# N938: A sound ToR can be paged if its hosts drop probes in the very moments in which its mirror fails

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_claims.py::test_no_tor_is_paged_whose_hosts_drop_probes_just_while_its_mirror_flickers`, `tests/analyzer/test_verdict.py::test_above_hosts_that_do_not_answer_only_the_tors_numbering_shows_that_no_copy_was_lost`
- **Found by:** a sweep of new seeds

**How it showed.** Of 92 runs of `flickering-mirrors` at 09edf84, seeds 9410032 and 9410067 paged a sound ToR, and 9410005 warned of one. Both pages still come.
Other runs of that campaign call probes that a host failed `network_timeout` (9410018, 9410088), or have a notice without cause (9410074, 9410086).

**The pages.** A weighing takes hosts and mirrors to fail independently. When they fail together, a run that the host dropped has no copy from its ToR, and seems eaten there.
Such runs now need witnesses ([rule 1](../exit-rules.md)). Its price is [N947](N947.md).

**The outcomes.** In both runs a whole rack was down while its ToR's mirror lost 50 or 80% of its copies in spells. A mirror's loss is measured by probes that were seen further on or answered, and there were hardly any.
So it passed for sound, and 1,316 and 222 probes were called `network_timeout`. Where most of a rack's probes get no reply, a missing copy now counts only if the ToR's sequence numbers show that it was never made.

Hosts that answer at all other times, and drop only while the mirror is off, still give that outcome if no loopback passes in those moments. The packets are then those of a real outage (`tests/lab/sim/test_same_packets.py`).
