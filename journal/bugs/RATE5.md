# RATE5: An alert for quiet loss that takes the copies too gives a fifth of its rate

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_rate.py::test_no_rate_is_read_from_the_few_eaten_probes_whose_hosts_were_prompt`
- **Found by:** a drill at 12,000 switches on a starved machine

**How it showed.** Three of 300 alerts gave about a fifth of the true rate. A run of `ce5227de` later had one too.

**Cause.** A probe that vanishes with its copy counts as the switch's only if its host was prompt. On a starved machine few are, but the rate was taken over all the probes.

**Fix.** Where over three quarters of such losses are unsure, the rate is not read from probes to hosts. A first fix did so from one half, which broke the test of hosts that really drop probes.

**What remains.** With fewer unsure, the rate can still be up to four times too low.
