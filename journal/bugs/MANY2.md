# MANY2: Among many faults, an owner's long pass is taken for a stall

- **State:** partly fixed
- **Kind:** late or missed
- **Test:** `tests/localizer/cells/test_long_passes.py` holds the fixed part
- **Found by:** a drill at 12,000 switches on separate machines

**How it showed.** In a storm of 1,000 faults, cells changed hands again and again, and read `unobserved`. Each new owner had to prove the faults anew, and was as slow.

**Cause.** An owner said that it was alive only between passes, and a standby takes over after 0.6 s.

**Fix.** It also says so between the steps of a pass, and its weighing stops after 0.2 s by the clock.

**What remains.** One step can still take over 0.6 s. In the next run, two of six cells changed hands during the storm with no node down.
