# FILE1: `labels import` refuses tables as spreadsheets save them

- **State:** fixed
- **Kind:** other
- **Test:** `tests/cli/test_label_tables.py`

**How it showed.** One table was saved in 64 ways. Those with semicolons, tabs, a line of spaces or the hosts in another column were refused, and a title above the header got a message that did not name it.
Of a hostfile's 11 forms, only the empty one was refused.

**Cause.** The reader took only commas, with the hosts first.

**Fix.** The header gives the separator and the hosts' column. Values stay as typed: `Search` and `search` are two labels, and the command prints each.
