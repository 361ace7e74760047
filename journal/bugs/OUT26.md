# OUT26: Just after every node has restarted, a ToR's policer of IP-in-IP can get a warning for loss

- **State:** open
- **Kind:** wrong answer
- **Test:** none. It showed once, in an audit at 1,200 switches
- **Found by:** the outside check of the promises

**How it showed.** In `crowded --seed 85740` at `88889120`, a sound ToR that ends 6,000 IP-in-IP packets a second got a warning for 0.027% loss, 12 s after all nodes had been started again. It woke nobody, and was still open when the run ended.

**Cause, by the record.** That policer dropped all three listed probes, which were loopbacks sent within 13 ms of each other. So hopsight's own probes had overrun it, and the drops were taken for a fault.
Why the check for a policer let them pass was not traced. The localizers had just started, and the machine's host was withholding about a tenth of its CPU, which can send probes in bursts.

It did not show in 23 simulations with such policers, a restart of every node, and probers that pause for 40 ms at a time.
