# OUT9: Just after probing resumes, `between` is clear for a host that is off

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it showed.** On real processes, with one host off throughout. `between` for it and its neighbour read `clear` for 0.8 s after a pause, and for 2.4 s after its rack's exclusion was lifted. Then it read `hosts` again.

**Likely cause.** The rack is healthy, and its ports have a bound, a little before the `hosts_off` notice is back. No fix was tried.
