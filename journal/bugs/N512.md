# N512: A request that offers HTTP/2 is served without its body

- **State:** fixed
- **Kind:** other
- **Test:** `tests/api/test_strangers.py::test_a_client_that_offers_http_2_has_its_body_read`
- **Found by:** a tester of the clients and connectors

**How it showed.** Over plain HTTP, Java's standard client and `curl --http2` got 422 for a valid acknowledgement.

**Cause.** The parser stops at the headers of any request with `Upgrade`.

**Fix.** Such a request is read again without the offer. The test fails without the fix.
