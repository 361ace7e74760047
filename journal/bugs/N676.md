# N676: A chip's alert goes to and fro between the chip and the whole switch once that polices IP-in-IP

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_policed_chip.py::test_an_alert_goes_on_naming_the_chip_once_its_switch_polices_ip_in_ip`
- **Found by:** a tester of earlier fixes, on real processes

**How it showed.** A spine's chip lost 5% and was paged. The spine then got a policer of 1,000 a second. In the simulator six updates followed in 14 s, three of them for the whole switch.
With the policer there before the fault, there was no update.

**Cause.** The runs that the policer cut on the other chip made the fit take in the whole switch. The weighing gave them to the policer, but kept that fit.

**Fix.** That of [N770](N770.md). The test fails without it. It was not run again on real processes.
