# M9: Outages on the way into a ToR without egress copies are never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_outages_on_the_way_into_a_tor_with_no_egress_copies_are_told_from_its_policer_and_hosts`

**How it showed.** `production/calm:300000` (23%) and `:300003` (2.5%), each fault alone.

**Cause.** The loopbacks looked policed and the routed probes looked lost by hosts, so `proof._may_be_policed` refused at any margin.

**Fix.** A policer that lets many runs through also runs dry in mid-run, and takes no routed probe. So it is ruled out by more than 40
whole runs of loopbacks, 16 more for each that lost only its end, and more than ten whole routed runs at the same place
(`proof._is_an_outage`). The two are alerted in 1.8 and 6.1 s. Twelve runs with policers of 300 to 6,000 a second, bursts of 2 to 300,
and stalled or policed hosts below them, named no switch.

**Attacked.** A ToR that ended no IP-in-IP for 0.2 s at a time, above policed hosts and without egress copies, was not named. A flapping uplink there was ([N113](N113.md)).
