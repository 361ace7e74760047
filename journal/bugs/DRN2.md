# DRN2: `drain-check` counts a bundle's members as up

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_parts.py::test_no_drain_is_safe_that_dead_members_in_several_bundles_would_make_unsafe`, `tests/repair/test_members.py::test_a_bundle_may_not_be_drained_by_a_scrape_from_before_the_question`, `tests/notify/test_scraped_members.py`

**How it showed.** By reading. No probe shows which member it took, and a bundle's hash goes round one that is down.

**First fix.** With `repair.prometheus`, a drain counted the members that were up at the last scrape. Of the other bundles it allowed for any one being down to a single cable.
Members that were down in several bundles, or had gone down since the scrape, could still leave a rack under its share.

**Fix.** A member counts only if Prometheus has scraped it as up since the question. Any other bundle that carries traffic counts as one cable.
A sample's age is `time() - timestamp(...)` of the selector in the `link_up` query, so only Prometheus's own clock matters. The api node asks again while it waits for probes, for up to 7 s.

**Cost.** Without link states, nearly every drain above a rack with bundles is `unknown`. With them it is `safe` only if a scrape falls into those 7 s. Probes cannot do better: with a member down, every probe, reply and copy is the same.
What a collector itself holds back, hopsight cannot see.
