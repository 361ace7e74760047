# N626: A page's rate is lowered by the losses of congestion that began after its fault had ended

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Found by:** a developer of the localizer, in the simulator
- **Known issue:** If a fault ends within 15 s of its page and the same switch's queues then fill, the alert may be updated to a rate that is far too low.

**How it showed.** A ToR lost 0.5% for 3 s, and its ports were congested from the fourth second. At 6.6 s its alert was updated to 0.039%.

**Cause.** The second fix of [N260](N260.md). The trial gives a small share of the queues' losses to random loss, and the recount takes those for the fault's.

**Left to try.** To give up the recount once the switch loses several probes of one run.
