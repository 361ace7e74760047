# SITE2: `between` clears a path that it never found

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_unprobed.py`

**How it showed.** For hosts in two buildings it said `clear`, with 0 links on their paths, and ignored a paged spine between them.

**Cause.** That of [SITE1](SITE1.md). Nor did anything notice that two hosts had no path at all.

**Fix.** Their paths include the shortest ways over links that are not probed. Such a link, or the lack of any path, makes the answer `unknown`.
