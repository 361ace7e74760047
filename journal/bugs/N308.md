# N308: The console takes the keyboard from a note when its alert moves up

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/web/test_pages.py::test_a_note_keeps_the_keyboard_when_its_own_alert_moves_up`
- **Found by:** a tester of the clients and connectors

**How it showed.** In Chromium the rest of the note was lost, Enter acknowledged nothing, and a `/` opened the search.

**Cause.** A row that is moved loses the focus.

**Fix.** The other rows are moved round it. The test fails without the fix.
