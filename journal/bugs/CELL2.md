# CELL2: With several cells, a sound ToR was paged

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet. At ad6139a5, `hopsight sweep replay production/cells-1:7800018` shows it
- **Known issue:** With several cells and policed mirrors, one simulated day paged a sound ToR while hosts were overloaded or silent.

**How it showed.** `tor-0-2` was paged at 33.6 s for 3.5% loss, while hosts were overloaded or silent. The wire bore out none of the alert's three probes.
With one cell the same seed had no false alert. The cause was not traced.
With [CELL1](CELL1.md)'s fix that seed has no false alert, but its draws differ, so nothing shows that the cause is gone.
