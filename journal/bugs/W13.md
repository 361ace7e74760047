# W13: An open alert for one port hides a fault of the whole switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_two_faults.py::test_a_ports_alert_names_the_whole_switch_for_as_long_as_its_rack_loses_too`, `tests/lab/sim/test_two_faults.py::test_a_chips_alert_does_not_hide_quiet_loss_on_the_whole_switch`

**How it showed.** A ToR's alert named one host's port, which lost 5%, and went on doing so while the whole rack lost 0.2%.

**Cause.** A trial fits one fault to a switch, and the louder always fitted best. Each proof of it also began the count again.

**Fix.** Once a port or chip is proved, the losses that it cannot have had are weighed apart (`inference/elsewhere.py`), and must pass the
same check as any fault. If they are due a page, the alert names the whole switch, with their rate, and the trial follows them. When they
end, it narrows again. An alert for the whole switch does not narrow to a louder port while the rest still seems to lose. A second link
between switches is left to its far end, since this end may be sound.

**Cost.** One more weighing, when a switch with such an alert has lost two probes elsewhere. While the alert is wide it does not say
which port is the worst.

**Attempt that failed.** For a chip, only the losses at the fault's own stage are left out, so that more remain. That is not enough: half
of the probes cross the chip and still count as clean, so 0.1% reads as 0.05% or less, and is dropped before it is proved. Those probes
would have to be taken out of the count too.

**A second attempt.** Each loss off the chip was made to stand for its share of the probes that crossed the chip; the chip's losses were left out before the sample was drawn; and the count
was kept going for up to 5 s while a second fault seemed likely. In the test's first seed the rate then read right, and in one variant the second fault was proved once, but no
variant widened the alert. The analyzers keep only four losses of a switch's hop from each look, and each stands for the rest, so the chip's crowd out most of the others before a localizer hears of them.
They would have to keep losses by port or chip, which is more work for every report at full size.

**Fix for a chip.** So the probes are kept apart, and not the losses. While a chip's fault is followed, loopbacks also turn at the switch by ports of its other chips (`Streams._off_chip`), and once
a second fault seems likely nearly all of the trial's probes do. The alert then names the whole switch, so the second fault's part need not be settled first. The chip's test failed without this and passes in all six seeds.
`test_a_chips_alert_stays_narrow_beside_the_losses_of_the_switches_above` guards the other side. A second fault of 0.3% that is only on the way down, or only on the way up, widened the alert within 5 s.

**Its cost.** 4,000 more marked probes a second for each open alert of a chip.

**Seen once on real processes, not traced.** A ToR lost 0.5% on one link and 0.2% on its way up. Its alert named only the link for 31 s.

**Attacked.** A port's alert did not widen for stalled hosts behind a lossy mirror, for congestion, or for a lossy leaf. When the fault moved to another host's port, at 0.5%, the alert took 36 s to follow it.
