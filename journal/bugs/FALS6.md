# FALS6: What one ToR of a bonded pair eats is put on the links to its partner

- **State:** open
- **Kind:** wrong answer
- **Test:** in `journal/patches/bonded-partner.patch`
- **Found by:** a sweep of simulated campaigns

**How it showed.** In `bonds:82500100` one ToR of a pair dropped 54% of the large packets with their copies, and was rightly paged. Three sound leaves were then alerted for their links to its partner.
One of those links was shut, and was paged as dead. `ebbdb235` does the same.

**Cause.** No copy shows which ToR of the pair such a probe went to, and some are put on the sound one. They then make its shut link read as dead.

**Tried.** The patch lets no loss count whose ToR is only a guess while the partner is proved to eat over 1%, nor loopbacks on a link that then reads as dead.
That run had no false alert with it, and the tests of bonds passed. It came too late for a run of all the tests, and is not in. Its cost: a dead link to such a partner would not be paged meanwhile.
