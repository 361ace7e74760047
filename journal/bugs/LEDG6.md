# LEDG6: A request that is far too long gives a traceback, or blames the api nodes

- **State:** fixed
- **Kind:** crash
- **Test:** `tests/api/test_long_requests.py`
- **Found by:** an independent test under stress

**How it showed.** With 10,000 parts, `drain-check` and `maintenance end` ended in a traceback, and `maintenance start` said that no api node could answer.

**Cause.** Only `between` checked its length. The HTTP library refuses a long URL with an error of its own, and an api node hangs up on over 64 kB.

**Fix.** The client measures every request before it sends it, and the command exits 2 with one line.

**Cost.** A JSON body is encoded twice.
