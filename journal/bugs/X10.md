# X10: Alerts stay open over 60 s after their fault has ended

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_all_clear.py`

**How it showed.** In `loud:700006`, where every mirror is policed, two links' alerts were open 60 s after their faults, and a third
for 59.6 s. In `loud:400004` (W15) one took 55 s or more.

**Cause.** Four things slowed the test that a fault has ended.

1. It wanted odds of 9 against half the promised loss, and behind a policer a link gets only a few hundred runs a second.
2. What the whole switch lost to background was set against the few probes of the faulty port.
3. While the switch was suspected of something else, the faulty port was not probed at all.
4. When old losses were weighed again and counted for a little more, that was taken for a new loss, and the 30 s began again.

**Fix.** After 40 clean seconds a fault of over 1% needs odds of 4, which rules out the promised loss more surely than `healthy` does.
Only losses that may be at the port or chip count against it, it is always probed, and only a loss from the last 3 s ends a clean spell.
Every alert of those two runs now resolves within 42 s.

**Cost.** Behind a policer, a loud fault that has eased to 0.1% gets a false all-clear with a chance of about e⁻⁸ in each try, not e⁻¹⁸.
The audits that showed this bug were not run again.

**Attacked.** No false all-clear came for a link's fault that eased from 5% to 0.2% behind policed mirrors, or for one that moved to another port.
