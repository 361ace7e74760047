# N518: One rejected event blocks a webhook that is limited in rate

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_awkward_receivers.py::test_a_rejected_event_does_not_use_up_a_limit_of_one_request_a_second`
- **Found by:** a tester of the clients and connectors

**How it showed.** A receiver that rejected acknowledgements, and took one request a second, got nothing more after the first of them.

**Cause.** The fix of [N501](N501.md). The rejected event was tried just before each try of the next, and used up the limit.

**Fix.** Only events that are in doubt ([N519](N519.md)) are tried first, and not again after a 429. The test fails without the fix.

**Attacked.** The first case is mended on real processes. A limit that answers 503 still held pages back for up to 95 s; now the next request waits
for it (`test_a_limit_that_answers_503_does_not_let_a_crashing_event_hold_back_the_rest`).
