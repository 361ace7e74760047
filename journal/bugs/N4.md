# N4: A fault is given too mild an alert, or reads healthy, on new seeds

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet; `hopsight sweep replay` of the seeds below shows it
- **Known issue:** On about one simulated working day in five an alert has a false detail, a notice is false, a fault that is due a page is called a `warning`, or a faulty switch reads healthy.

**How it showed.** On ee956b2, in 56 new seeds. In `production:3700011` a black hole's alert is updated as a `warning` at 0.068% while it lasts.
In `production:3700016` a ToR that loses 1.8% of packets from 128 bytes up reads healthy, as it does with c65da00's localizer. Other checks that
failed: `alert_details_true` in two `production` runs; `every_alert_precise`, `alerts_precise` and `notices_true` in one each; `alert_kinds_true` in
one of `loud`; and `notices_true` in one of `beside-loud`.

**Cause.** Not traced, and no fix was tried.
