# CLI1: A drain is `safe` over a lossy uplink, if the ToR's alert is for the whole switch

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_no_uplink_of_a_tor_that_is_faulty_as_a_whole_makes_up_for_another`

**How it showed.** An independent test of drains found it on real processes. A ToR had an alert for the whole switch, and one uplink dropped 30%. The drain of the other was reserved.

**Cause.** A ToR's own state cost it no path, so all its uplinks counted as sound.

**Fix.** If a ToR is known to lose probes and nothing says where, none of its uplinks makes up for another (`repair/reliance.py`). For a drain further up it must have one to spare.
