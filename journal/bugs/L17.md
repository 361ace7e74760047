# L17: `last_hop_loss` notices are missed in a large fleet

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/localizer/test_notices.py::test_quiet_loss_at_the_last_hop_is_noticed_within_ten_seconds[1000]`
- **Known issue:** In a large fabric, loss of about 0.1% between a ToR and its hosts often gets no `last_hop_loss` notice.

**How it showed.** 5 of 6 were missed in one audit. A small simulation gave 4 of 4 within 6 s; with the search held to a large fleet's rules and
a tenth of its spare probes, one came after 9 s and one never.

**Cause.** The notice needs about five marked losses within some 3 s. Those ToRs got 1,000 to 2,500 marked probes a second, and so lost one or two.

**Not tried.** A longer memory would, by the counts of that run, only just have sufficed. The ToR needs more probes once it has lost a few at its hosts.
