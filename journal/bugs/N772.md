# N772: A ToR that drops only large packets is called `down`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_what_is_said.py::test_a_tor_whose_rack_goes_on_answering_is_not_down_though_its_copies_are_late`
- **Found by:** a sweep of new seeds

**How it showed.** In `production:7200022` a ToR ate every large packet. Its page was updated to `down` while its rack answered 2,300 probes a second.

**Cause.** Only mirror copies showed that it still passed anything. Few marked probes were small, and their copies were up to 1.5 s late.

**Fix.** A ToR is not silent while its rack promptly answers over a third of its probes. The test fails without the fix.

**Cost.** None known.
