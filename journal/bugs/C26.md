# C26: A stranger could hold connections to an api node for ever

- **State:** fixed
- **Kind:** security
- **Test:** `tests/api/test_strangers.py::test_no_connection_is_kept_for_a_stranger`, and the test after it

**How it showed.** 3,000 connections that never finished a request held 111 MB after 75 s.

**Cause.** Uvicorn times only the silence after an answer, and any byte stops that timer. Nor did anything end a connection on which
a caller without a token made a request now and then.

**Fix.** A request must arrive whole within 10 s of its first byte, and the first one within 10 s of connecting. Where tokens are asked
for, an answer to a caller who has shown none closes the connection.

**Cost.** A browser makes a connection for each of the console's files. There is no cap for each address, since many readers may share
a proxy: a flood of new connections is bounded by its rate, each lasting 10 s, and up to 60 s more in an unfinished TLS handshake.

**Attacked.** Over TLS, a silent caller and two that trickled were hung up on in 10 to 12 s. A slow answer, and a slow reader of 20 MB, were
not.
