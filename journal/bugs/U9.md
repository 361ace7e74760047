# U9: A request without `as_of` that a proxy holds back can undo later maintenance

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/api/test_undated_requests.py`
- **Found by:** a review of the defaults

**Cause.** Nothing in such a request says when it was made. Take two runs. In one, a client starts a maintenance and ends it 2 s later. In the other, a proxy holds an earlier end, and delivers it on a new connection 2 s after the start.
The api node gets the same bytes at the same times in both, so it must carry out both ends or refuse both.

**Fix.** It refuses both, with 428: see [plain-requests.md](../plain-requests.md). The same goes for labels, probing, the topology, and an acknowledgement without `seq`.

**Cost.** A script that sends no `as_of` can start a switch's first maintenance, and cannot end it. The changelog gives the step.
