# A4: In large racks half of the lost probes are never called lost

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/prober/test_whole_probers.py::test_nearly_every_dropped_probe_is_called_lost_however_few_a_nic_gets`

**How it showed.** With 100 to 400 NICs in a rack, and a prober that had shed down to the promise's rate, only 46 to 57% of drops
were found. Yet all probes counted towards `healthy`. A low `nic_cap` did the same. By calculation one alert in 100 was then late,
not one in 10,000.

**Cause.** A probe is called lost only if its NIC answered just before and after it. The longest gap allowed,
`LossDetector._longest_gap_s`, was worked out once, for the full rate.

**Fix.** It allows for the wider gaps while shedding, or under `nic_cap`. (Commit 46c74f6.)
