# N554: `trace` says `never sent` of a probe whose prober died before reporting it

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_terminal.py::test_a_probe_that_its_prober_did_not_report_is_not_said_to_be_unsent`
- **Found by:** a tester of the clients

**How it showed.** After a prober was killed, probes of its last batches that were on the wire read `never sent, or planned under another topology`.

**Cause.** The ledger lacks their plan, and the command said more than that shows.

**Fix.** It says that its prober did not report it.
