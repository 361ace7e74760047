# PAGE5: The console says "Confirmed" of a probing rule that was refused

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/web/test_probing_page.py::test_an_earlier_requests_confirmation_does_not_cover_a_later_ones_refusal`
- **Found by:** a reading, after the page's older test failed once in nine runs. That failure's message was not kept, so this is only its likely cause

**Cause.** A confirmation is slow and a refusal is quick, and both went to one line. So an earlier request's confirmation replaced a later one's refusal.

**Fix.** Only the latest request shows its confirmation.
