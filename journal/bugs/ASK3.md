# ASK3: `verify` passes a link that was shut before the question, by an earlier verification's probes

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_repair_desk.py::test_a_verification_that_has_counted_probes_answers_no_later_question`

**How it showed.** An independent record of clients' requests. A link was shut 0.3 s before the request, and passed 3 s later.

**Cause.** A request for a test that was under way got that one, however far on it was.

**Fix.** It does so only until the first probe is counted, which is enough for a client's retry. So at most about 2 s of a verdict's probes are from before the question.

**Cost.** A repeat after that takes another of the four places.
