# N546: After a restart of everything, a few switches read healthy after 2.7 s of probes, not 3

- **State:** open
- **Kind:** other
- **Test:** none: `python -m audit stutters --seed 75003` showed it once, at e06c770
- **Found by:** the check from outside
- **Known issue:** After every node has restarted, a sound switch can read healthy a few tenths of a second before it has been probed for 3 s.

**How it showed.** Six of 207 switches read healthy 2.7 s after the first probe was on the wire. P28 says none before 3 s. No faulty switch did.

**Cause.** Not traced. The 3 s are counted from the localizer's start, or from its last view in which the switch was not probed, and either can be a
little before the first probe.
