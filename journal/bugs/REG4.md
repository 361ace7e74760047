# REG4: Wrong answers among many faults, in sweeps of unused seeds

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it showed.** `production:64200001` warns of a sound leaf, `real-gear:64200008` gives a fifth of the rate, and `production:64400126` pages twice for one fault; none did so at `fd35bc44`. In `production:64400153` an unpaged black hole of 0.1% reads healthy, as it did then. Each was seen on a tree between that commit and `ac704699`.

**Cause.** Not traced. No proof among them used a shadow's sighting.

**Fix.** None tried.
