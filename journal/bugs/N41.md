# N41: The checker wanted stalled hosts to delay probes that never reached them

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_stalled_hosts_need_not_delay_probes_that_their_dead_tor_keeps_from_them`

**How it showed.** `noise_bit` failed `production:700006` and `:700009`. Each stalls a rack while its ToR drops everything.

**Fix.** The delays that are due are scaled by the share of probes that the rack's own ToR let through meanwhile. The record of
`production:700006` fails the old rule and passes the new; `:700009` was not run again.

**Reviewed.** It also excused faults that let the probes through: those across the ToR, those that spare resets or keep the checksum, and the pauses of one that flaps. It no longer does.
