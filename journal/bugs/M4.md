# M4: A ToR that drops all from above, or all that goes up with its copies, is never alerted

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/lab/sim/test_total_loss.py::test_a_tor_that_stops_loopbacks_and_replies_at_once_is_named`, `tests/lab/sim/test_total_loss.py::test_a_sound_tor_whose_rack_goes_off_is_not`

**How it showed.** In the simulator its links read as blocked or shut.

**Cause.** To `links.py` the deaths of probes to its hosts looked like silent hosts.

**Fix.** A ToR's links are dead if its loopbacks and its hosts' replies stop together while probes still reach it. A policer is no
rival for a loopback that was bound for a dead link. It is alerted in 1.9 s. (Commit 9e0383c.)

**Cost.** A sound ToR that stops ending IP-in-IP within 1.2 s of its whole rack falling silent is named. The fix was also among
the suspects for the false pages of X4.

**Attacked.** A policed ToR whose rack went off was not named. One that stopped ending IP-in-IP as its hosts stalled for 3 s was, so the rule now waits 5 s ([N112](N112.md)).
