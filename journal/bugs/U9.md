# U9: A request without `as_of` that a proxy holds back can undo later maintenance

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/api/test_late_requests.py::test_a_request_without_as_of_that_a_proxy_has_held_undoes_nothing`
- **Found by:** a review of the defaults

**Cause.** Nothing in such a request says when it was made.

**Mended so far.** The console now sends `as_of` for maintenance and probing, as the commands and the Python client did.

**Why it stays.** Take two runs. In one, a client starts a maintenance and ends it 2 s later. In the other, a proxy holds an earlier end, and delivers it on a new connection 2 s after the start.
The api node gets the same bytes at the same times in both, so it must carry out both ends or refuse both.

**An attempt that was undone.** [This patch](../patches/refuse-plain-requests.patch), on 4cade419, refuses, with 428, each plain request that would replace an earlier change, and passes the test.
But a script that follows the documents of 0.2.0 could then mute a switch and not unmute it, and a plain pause or acknowledgement would fail when it is most needed. That is worse.
