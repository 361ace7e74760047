# C13: A note can rewrite a colleague's terminal

- **State:** fixed
- **Kind:** security
- **Test:** `tests/api/test_terminal.py::test_a_note_cannot_steer_the_terminal_or_pass_for_a_line_of_ours`

**How it showed.** A note could erase lines, forge a "resolved" line or set the clipboard, in `alerts`, `maintenance list` and
`query`.

**Cause.** `display.say` and `tables.show_table` passed escape characters and newlines on.

**Fix.** Control characters in notes and names are spelt out. (Commit a20f423.)
