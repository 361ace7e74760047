# STOP2: A request of 2 kB takes gigabytes of an api node's memory

- **State:** fixed
- **Kind:** crash
- **Test:** `tests/api/test_largest_requests.py`

**How it showed.** An independent test of `between` asked for a range of a million names of 2,000 characters each. The node grew by 2 GB.

**Cause.** Only the number of names was bounded, and only for each term. A thousand terms such as `*:*` each listed every port. A label's body could have 256 MB, and each wrong item in it got an error of its own. A topology's body was held in memory twice.

**Fix.** `repair/patterns.py` gives each request one budget, which is charged before each range, glob or listing of ports. A label's body is bounded by the fleet's size before it is parsed, and a topology's goes to a file.
The test takes every route from the OpenAPI description, and gives each parameter the extremes of its type, at 12,000 switches. The dearest request took 2 s of a core.

**Not under that bound.** `GET /query` and the check of an applied topology run in processes of their own. The first may take a minute and 2 GB, and the second two minutes, with no limit on its memory but the file's 256 MB.
