# N20: A dead ToR is never alerted where the switches above it end no IP-in-IP

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_unseen_deaths.py::test_where_no_switch_ends_ip_in_ip_routed_probes_show_whether_a_tor_died`

**How it showed.** Four of the loud faults of `real-gear:700000-700007`, each run alone. The ToR never became a suspect.

**Cause.** No loopback got as far as its links, and a routed probe to a host that shows no sign of life was evidence against no switch.

**Fix.** Once a ToR's copies, the probes through it and its hosts' replies have all stopped together (as in [L14](L14.md)), and no loopback
can test it, the probes to its hosts that were last copied by a leaf count, and it is put on trial. Other racks under its leaves are the
control. "Together" now goes by when the probes were sent: a copy that came two seconds late had made the mirror seem to outlive the hosts.
Six such ToRs were called `down` in 3.7 to 6 s. A drained ToR, shut uplinks, dead leaves, and a mirror that stops before or after its rack
goes off, or as it stalls, raised no alert on it.

**Cost.** Such a ToR whose mirror stops within about 1.5 s of its whole rack going off looks dead, and is paged.
