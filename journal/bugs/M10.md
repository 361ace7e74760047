# M10: An uplink that eats everything going out reads as shut

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/test_loud_faults.py::test_an_uplink_that_eats_everything_is_named_though_a_lagging_mirror_once_made_it_look_shut`

**How it showed.** `loud/calm:300016`: tor-0-2 dropped all that it sent to leaf-0-0, with the copies, and was never alerted.

**Cause.** Such loopbacks are last seen a hop before the switch, and soon prove the fault. But once one has been counted as dying on the
link itself, as happens while the switch's mirror seems to miss copies, all that are bound for that link prove nothing until it
passes one or is found dead. It never passes one, and the routed probes die a hop too early to make it dead. So it read as shut.

**Fix.** A link is no longer in doubt once loopbacks pass it the other way, none has died there with its switch's copy, and more than
eight have vanished in that switch while its mirror worked (`links.review`). A shut link does neither. That fault is alerted in 2 s.

**Attacked.** A ToR or a leaf whose mirror and IP-in-IP stopped together was not named, unless its hosts had stalled ([N112](N112.md)).
