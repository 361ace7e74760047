# R3: Six slow readers shut out all others

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_slow_readers.py::test_a_quick_reader_gets_its_page_before_its_client_gives_up`

**How it showed.** The fix for [C19](C19.md) brought this. Beside six readers at 5 Mbit/s, a quick one waited 30 s for a full
page. Its client gives up at 8 s.

**Cause.** A bulk answer waited for room for longer than its client would.

**Fix.** It waits for 6 s at most, and then cuts off another reader, as before. (Commit 25f9623.)
