# TRU18: Alertmanager does not always get the present state at once

- **State:** open
- **Kind:** late or missed
- **Test:** `tests/notify/test_present_state.py::test_the_first_of_two_clustered_peers_is_told_of_an_end_at_once`, `tests/notify/test_present_state.py::test_an_open_alert_that_a_restore_brings_back_is_posted_at_once`
- **Found by:** a reading of the code against the promises

**How it shows.** P35 is not kept to the letter in two cases. [N915](N915.md) is a third.

| case | what waits | why |
| --- | --- | --- |
| clustered Alertmanagers | an all-clear, 15 s for each later peer. [One record](../independent-record.md) saw 21 s | otherwise the page comes again: [BRP11](BRP11.md) |
| after a restore | an open alert that Alertmanager lacks, until the localizer stands by it. That took 0.4 to 4.5 s, and lasts while hopsight is blind | otherwise a switch that was mended long ago pages, against P20: [N720](N720.md) |

**No fix was tried.** Each wait is the price of avoiding a false page, and those files list the options.
