# HID4: An alert for one link leaves out a second fault of its switch

- **State:** partly fixed
- **Kind:** wrong answer
- **Test:** those that `tests/known_failures/HID4.txt` lists, in `tests/lab/sim/test_beneath_an_alert.py`
- **Found by:** [the checks for false statements](../false-statements.md)

**How it showed.** A ToR's alert names one link or port. Ten seconds after a second fault began on that ToR, the alert still names only the first, so it sends the repair to one cable.

**Cause.** The second fault is not proved. [CLI13](CLI13.md), [TRU21](TRU21.md) and [N228](N228.md) have the same cases as misses. In the fourth, 0.2% on one uplink lies beside 10% on the other; that was not traced.

**Fix.** A loud link no longer displaces an earlier fault of its whole switch (`tests/lab/sim/test_open_faults.py::test_a_loud_link_is_listed_beside_an_earlier_black_hole_and_pages`), and [CLI13](CLI13.md) is mostly mended.

**A second fault that cannot be named.** In the listed tests it is [N228](N228.md)'s, which no probe can put on the ToR. To name the whole ToR for it would page falsely where a leaf loses the same probes, and so would a further part.
So the alert says less. Once its trial has for 5 s had a lead that is due a page, and that neither its own faults nor any known cause explains, an update sets `has_unlocated_loss`, and the summary says that other packets are lost at or next to the switch.
That update pages nobody. It is taken back 10 s after the last such weighing, and outlives a takeover (`tests/lab/sim/test_beneath_an_alert.py::test_the_alert_says_that_more_is_lost_than_it_names_for_as_long_as_that_is_so`).

**What is left.** The second fault is still not named, and `no_fault_hidden` reads only an alert's parts.
