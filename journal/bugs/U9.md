# U9: A request without `as_of` that a proxy holds back can undo later maintenance

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/api/test_late_requests.py::test_a_request_without_as_of_that_a_proxy_has_held_undoes_nothing`
- **Found by:** a review of the defaults

**Cause.** Nothing in such a request says when it was made.

**Mended so far.** The console now sends `as_of` for maintenance and probing, as the commands and the Python client did.

**Left.** Other programs must send it themselves. To the api node, a held request without it is byte for byte a new one. The only cure is to refuse all such requests, which would break every script that follows the documents of 0.2.0.
