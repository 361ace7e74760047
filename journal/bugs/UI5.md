# UI5: Notes are dropped in silence, or cannot be found

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/web/test_agreement.py::test_whoever_acknowledges_second_is_told_that_the_note_was_not_saved`, `tests/repair/test_between.py::test_the_timeline_finds_in_any_case_a_note_from_before_an_alert_grew`

**How it showed.** In an independent test of the console, of two acknowledgements at once, the second's note vanished. The timeline lacked a note from before an alert grew, and did not match `É` with `é`.

**Cause.** A repeat returns the first acknowledgement, and the form did not look. The timeline kept only the acknowledgement in force, and compared bytes.

**Fix.** The form says who was first, and shows the note. The timeline keeps every acknowledgement, and folds case as text.
