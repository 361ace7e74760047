# NOT10: Hosts are called off just after their ToR's mirror begins to lose most copies

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_no_host_is_called_off_in_the_seconds_after_its_tors_mirror_begins_to_lose_most_copies`
- **Found by:** the outside check of the promises

**How it showed.** In `crowded --seed 85701`, five hosts that only did not answer had a `hosts_off` notice for a second, 7 s after their ToR's mirror began to lose 90%.

**Cause.** A port counts as not reached after 5 s without an egress copy. The rule against chance asked for two such copies for each other port, and the fading tally still had those from before. The mirror's measured loss lags in the same way.

**Fix.** While some silent ports are reached and others are not, the rack's tally must hold five copies for each, of the nine that a sound mirror gives.

| simulated, 60 such racks each | 75% lost | 85% | 90% |
| --- | --- | --- | --- |
| before | | | 13 false |
| five copies for each port that is reached, or else for each that is not | | 1 | 0 |
| five for each silent port | 0 | 0 | 0 |
