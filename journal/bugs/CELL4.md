# CELL4: At full size, an alert named the wrong classes

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet
- **Known issue:** At full size, one alert in 300 said that a ToR's loss was in one class alone, which was not so.

**How it showed.** In `larkfield-production` with seed 6104, on nine machines and with 11 probers, `tor-101-8` lost 1% on the way down from 104.5 s.
Its page, at 108.9 s, said that the loss was in the class `default` alone, and `alert_details_true` failed. The switch was right. The cause was not traced.
