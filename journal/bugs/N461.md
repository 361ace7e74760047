# N461: A trial wastes the few copies that a policer allows

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_policed_mirrors.py`, `tests/localizer/test_uncopied.py::test_a_faults_rate_allows_for_its_losses_that_a_dead_switch_far_ahead_could_have_had`
- **Found by:** following the misses of [L15](L15.md) through the localizer

**How it showed, and the fixes.** All of these act only where a mirror's limit has been learned.

| what was seen | now |
| --- | --- |
| A limit of 20,000 was taken for 40,000, from a report that began before the policer did, and stayed so for 10 s. | A mirror that has been overrun for a second passes its limit, and the limit falls to that. |
| The first second's probes, of which one in twenty was copied, all counted as spared. They cleared the suspect, or halved its rate. | A count of far more probes than can have been copied begins again. |
| Small probes looked for loss that takes large ones. | A policer counts packets, so the suspect's probes are large. |
| Controls were zigzags, which pass the suspect more often than its rivals. | They go round it. |
| Loss at the ports towards the probers was sought by crossings, at three copies for each chance. | Loopbacks that turn at the switch are sent too. |
| Half of a proved fault's losses were put on a dead switch supposed far ahead, since the copies between might be missing. So 0.1% read as 0.055%, and needed three times the losses to page. | For the severity alone, a fault far ahead that is not known is supposed to lose 1% at most. The rate is at most doubled. Which switch is named does not depend on it. |

**Cost.** More large probes under policed mirrors, where there are few in all. See [L15](L15.md) for what is left.
