# N120: A black hole or outages at a ToR's host ports are never alerted while its hosts are stalled

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_stalled_hosts.py::test_the_fault_is_found[few flows]`, `tests/lab/sim/test_stalled_hosts.py::test_a_black_hole_before_stalled_hosts_is_told_from_outages`, `tests/analyzer/test_evidence.py::test_the_numbering_shows_that_a_whole_run_never_left_for_a_stalled_host`

**How it showed.** A ToR dropped 1% of the flows to its hosts, which took up to 9 s to answer. It read `partial`, and nobody was paged.

**Cause.** With no reply, only the ToR's numbering of its copies shows a drop, and that was read only where a later probe of the run had left.
These faults take whole runs.

**Fix.** A run whose ingress copies are numbered in a row, with no egress copy, never left. A port that is down looks the same, so the run
counts only if the ToR passed others to that NIC before and after it, no more than 0.15 s apart, in any round. Until then it is a lead,
which may open a trial and is evidence against nobody. A ToR that is seen to interleave its copies is not read so. Once the fault is
proved, the localizer has some of those flows sent again, which tells a black hole from outages.

**Cost.** Orders may now carry flows to repeat, so upgrade probers and localizers together. `probes_lost` counts those too.
It needs ERSPAN II or III with egress copies: see [N121](N121.md) for the rest.

**Attempts that failed.** With 0.5 s between the runs that passed, and no leads, a rack whose links flapped for 0.3 s at a time paged its
sound ToR (`test_stalled_hosts_whose_links_flap_page_nobody`). Without the repeats, a black hole stayed `loss`.
