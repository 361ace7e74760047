# L17: `last_hop_loss` notices are missed in a large fleet

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_notices.py::test_quiet_loss_at_the_last_hop_is_noticed_within_ten_seconds[1000]`; expected to fail: `::test_loss_at_the_last_hop_is_noticed_every_time_with_few_probes`
- **Known issue:** In a large fabric, loss of about 0.1% between a ToR and its hosts gets its `last_hop_loss` notice late about one time in thirteen.

**How it showed.** 5 of 6 were missed in one audit. A small simulation gave 4 of 4 within 6 s; with the search held to a large fleet's rules and
a tenth of its spare probes, one came after 9 s and one never.

**Cause.** The notice needs about five marked losses within some 3 s. Those ToRs got 1,000 to 2,500 marked probes a second, and so lost one or two.

**Fix.** Where a ToR gets under about 2,500 marked probes a second, a cumulative sum of its losses over quiet loss also gives the notice, while
they go on. On hand-built evidence at 1,000 probes a second, 0.1% was noticed within 10 s in 37 of 40 new seeds, against 6 of 20. The test failed without it.

**Cost.** Hosts that lose 0.02% may get the notice too: in 3 of 40 runs at that rate of probes, and 8 of 40 at 2,500. At 0.002% none did.

**What is left.** Ten losses are expected in the time allowed, so chance still makes about one notice in thirteen late there. Only more probes would mend that.
