# C1: Anyone, with no token, can fill an api node's memory

- **State:** fixed
- **Kind:** security
- **Test:** `tests/api/test_strangers.py::test_trailers_without_end_take_no_memory`, `tests/api/test_strangers.py::test_a_body_without_end_takes_no_memory`

**How it showed.** 42 MB of HTTP trailers on one connection took 885 MB. A body had no bound either, where the caller may write.

**Cause.** `readers/protocol.py` stopped counting bytes when the request's head ended.

**Fix.** The whole request is bounded. (Commit ca856f0.)
