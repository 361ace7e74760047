# PAGE27: `notify.muted_notices` takes any word

- **State:** fixed
- **Kind:** other
- **Test:** `tests/repair/test_warnings.py::test_a_word_that_would_mute_nothing_is_refused`
- **Found by:** reading the code, in an independent test of the operator's tools

**How it showed.** A misspelt kind, or `out_of_service` from before that was renamed, muted nothing, and nothing said so.

**Fix.** The configuration is refused, with the list of kinds.

**Cost.** A configuration with such a word must be corrected before the upgrade.
