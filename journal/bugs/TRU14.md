# TRU14: A ToR's loss on all of one side is told as two bad links

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_two_uplinks.py::test_one_did_not_lose_alone_if_the_other_lost_too_at_first`

**How it showed.** In `production:9100007` at 148eb055 a ToR lost 0.1% of all that came from above. It was paged for one uplink, and 8 s later for both.

**Cause.** Two uplinks that lose are told as two links if one lost alone at first. But "alone" meant only that the alert had named it for 3 s. The other link had lost five probes meanwhile, too few to prove the whole side.

**Fix.** A link has not lost alone if four losses that no host explains lay on the other ports of its side in those 3 s (`several_links.loses_beside`).

**Not covered.** The first page can still name one link of a ToR that loses on both. That link does lose.

**`mitigated`.** Shutting that link then read `mitigated`, while the other went on losing. Now the alert's switch must be out of service, or else healthy but for the faults on its shut links
(`tests/repair/test_simulated.py::test_a_tor_is_not_mitigated_by_shutting_its_named_link_while_it_loses_on_the_other`). So `mitigated` lapses while that switch is `partial` for any reason.
