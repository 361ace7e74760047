# B-U9: Evidence is shown on another link than the alert's

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_several_links.py::test_a_bundle_is_named_whole_at_both_ends_and_its_evidence_lies_on_it`
- **Found by:** a trial as a new user

**How it showed.** For a server's cable the probes read "between rail5 and g-leaf1", and for an uplink "between rail3 and ?".

**Cause.** A port copies a packet as it enters and then drops it, so the gap between copies lies after the link. That gap was shown as the place.

**Fix.** A listed probe has the `link` that it was to cross, and its `host`. The commands and the console show that. For a drop on the way in, `next` is the switch itself.
