# UI11: The timeline gives an alert's later words for an earlier span

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_between.py::test_a_span_from_before_an_alert_grew_tells_only_of_what_it_said_then`

**How it showed.** A cable lost 1%, and later its switch died. For the span before the death the timeline said "forwards nothing".

**Cause.** An alert was stored with one text, that of its worst claim.

**Fix.** It is also stored with what it said before each time that it became graver. A span gets the words that held at its end, and those say what came first. Alerts that had ended before this change keep their one text.
