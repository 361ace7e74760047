# N522: An offer of HTTP/2 on a connection that closes loses the request's body

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_strangers.py::test_a_client_that_offers_http_2_and_then_closes_the_connection_has_its_body_read`
- **Found by:** a tester of the clients and connectors

**How it showed.** `curl --http2 -H 'Connection: close'` got 422 for a sound request.

**Cause.** The fix of [N512](N512.md) read a request again only on a connection that was kept.

**Fix.** A new parser reads it again.
