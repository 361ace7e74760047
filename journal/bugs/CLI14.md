# CLI14: Ending a link's maintenance pages for loss that is long over

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_distinct_pages.py::test_a_link_that_was_mended_in_its_maintenance_is_paged_afterwards_only_if_it_loses_again`
- **Found by:** an independent test of the clients, on real processes

**How it showed.** A link lost packets for 6 s while it was worked on, and passed `verify`. Its maintenance was ended 23 s after the loss, and a critical page followed.

**Cause.** An alert stays open for 30 to 50 s after its loss, and one that had been held back was posted as soon as the maintenance ended.

**Fix.** It stays held back while the localizer has seen its link clean for 10 s or more, for a minute at most. New loss, blindness, a second part or a restart of the api node pages it.

**Cost.** P20 (no news of a fault that ended over 20 s ago) and P76 (held only until the maintenance ends) cannot both hold for such an alert, and P20 is put first.
Loss that returns in that minute is paged within a second of being seen.
