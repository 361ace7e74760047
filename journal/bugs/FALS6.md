# FALS6: What one ToR of a bonded pair eats is put on the links to its partner

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_sound_gear.py::test_what_one_tor_of_a_pair_eats_is_not_put_on_the_links_to_its_partner`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `bonds:82500100` one ToR of a pair dropped 54% of the large packets with their copies, and was rightly paged. Three sound leaves were then alerted for their links to its partner.
One of those links was shut, and was paged as dead. `ebbdb235` does the same.

**Cause.** No copy shows which ToR of the pair such a probe went to, and some are put on the sound one. They then make its shut link read as dead.

**Fix.** No loss counts whose ToR is only a guess while the partner is proved to eat over 1%, nor do loopbacks on a link that then reads as dead.

**Cost.** A dead link to such a partner is not paged meanwhile.
