# N676: A chip's alert goes to and fro between the chip and the whole switch once that polices IP-in-IP

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_policed_chip.py::test_its_alert_goes_on_naming_the_chip`
- **Found by:** a tester of earlier fixes, on real processes
- **Known issue:** If a switch begins to police IP-in-IP while one of its chips is alerted, the alert may name the whole switch and the chip by turns.

**How it showed.** A spine's chip lost 5% and was paged. The spine then got a policer of 1,000 a second. In the simulator six updates followed in 14 s, three of them for the whole switch.
With the policer there before the fault, there was no update.

**Cause.** Not traced, and no fix has been tried. The wide alert's rate is about half the chip's, as a fit of the whole switch would give. The loopbacks that [W13](W13.md) sends by the other chips may overrun the policer.
