# X8: Evidence that the wire does not bear out

- **State:** no bug
- **Kind:** wrong answer
- **Test:** none: it is the record that falls short

**How it showed.** In `real-gear:700006` a border corrupts 85% of probes, and the check bore out only 3 of the 8 that its alert lists.

**Cause.** The other five are loopbacks that crossed that border during the fault, whose copies show their payloads changed there. A leaf that ends no
IP-in-IP then dropped them. The lab records only a probe's last fate (`dataplane/truth.blame`), so it has them as the leaves'.

The record and the check were left as they are, so that seed still fails `alert_evidence`. For `real-gear:400000`, see [W16](W16.md).
