# N535: Time without probes makes an all-clear later than 60 s

- **State:** open
- **Kind:** other
- **Test:** none: `python -m audit restores --seed 73004` showed it
- **Found by:** the check from outside
- **Known issue:** If probing stops after a fault has ended, its alert resolves that much later, which can be over 60 s.

**How it showed.** Three alerts resolved 65 to 68 s after their faults had ended. A new topology and a full ledger had stopped all probes for 17 s of
that.

**Cause.** An alert resolves only after a spell of clean probes, and none may resolve while hopsight is blind. Not tried: more probes after such a
gap.
