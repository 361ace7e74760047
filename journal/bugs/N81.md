# N81: Corruption on one link or host's port is put on its whole switch

- **State:** open
- **Kind:** wrong answer
- **Test:** none: found too late to cut the two seeds down
- **Known issue:** An alert for corruption on one link or host's port can name the whole switch instead.

**How it showed.** In `production:2600211` an alert named the link rightly, and was updated to the whole switch 1.6 s after the fault had ended. In
`real-gear:2600202` corruption at one host's port was a `warning` for the whole ToR, and never narrowed. Both fail `every_alert_precise`.

Neither was traced, and no fix was tried.
