# SAFE22: An exporter that has lost its switches makes a drain `safe`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_members.py::test_a_new_scrape_counts_only_if_the_exporter_is_shown_to_have_new_samples`

**How it showed.** An independent test with inputs from real gear let Prometheus scrape a page that never changed, as gnmic serves once it has lost a switch.

**Cause.** The time of a scrape was taken for the time of the link state.

**Fix.** A state is dated by the exporter's own timestamp, or by the last scrape after which the port's count of received frames grew.

**Cost.** Without timestamps, `safe` needs two scrapes after the question, so scrapes 5 s apart are mostly too slow.
