# PORT1: Port counters can be those of another switch with a like name

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_counters_by_name.py`
- **Found by:** a reading of the code

**Cause.** Anything after a dot in a series's `source` counted as a domain. So `tor1.east` and `tor1.west` were both `tor1`, and whichever came last was shown. So was a switch named `tor1.b`.

**Fix.** A source belongs to the switch with the longest name that fits. If two machines fit one switch, the report says so, and has no counters. A lone series of another site still cannot be told from ours.
