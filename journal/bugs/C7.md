# C7: Without tokens, any web page can read everything and silence switches

- **State:** fixed
- **Kind:** security
- **Test:** `tests/api/test_strangers.py::test_without_tokens_the_api_tells_nothing_to_a_page_whose_name_was_pointed_at_loopback`, `tests/api/test_strangers.py::test_without_tokens_a_page_whose_name_was_pointed_at_loopback_cannot_silence_a_switch`

**How it showed.** By default the API is on loopback and has no tokens, so a page could reach it by DNS rebinding. Shown with
forged `Host` and `Origin` headers; real rebinding was not tried.

**Cause.** `api.served` did not check `Host`.

**Fix.** Without tokens, a request for somebody else's domain name gets 403. (Commit 22c5bc6.)

**Cost.** A proxy's name must now be that of `notify.console_url`.
