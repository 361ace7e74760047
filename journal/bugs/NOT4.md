# NOT4: A dead spine is called `out_of_service` just after a restart

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_true_notices.py::test_a_dead_spine_is_not_called_off_below_borders_that_end_no_ip_in_ip`

**How it showed.** With `--reseed 1`, for two seconds, where no switch ends IP-in-IP.

**Cause.** Until a new localizer has found that out, every link below a border looks shut. The dead spine was silent as well.

**Fix.** A switch is newly called off only while one above it passes loopbacks on.

**What is left.** A dead switch with no host below it gets this notice by design, since one that is off brings the same bytes. Its text says so, but sweeps report it, as in `empty-racks:62000003`.
One that drops everything gets `decap_limited` likewise, as in `empty-racks:64100005`, and that text now names both causes too.

**Closed by a weaker statement.** The kind and the reason are now `unreachable`, which is true of each cause. With no host below a switch, that kind also takes the place of `decap_limited` and `link_shut`.
`tests/lab/sim/test_same_packets.py` shows the same bytes for each pair, and `test_an_empty_racks_faulty_tor_gets_no_notice_of_sound_gear` passes.
