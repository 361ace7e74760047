# K14: Expired maintenance stays for ever, and is parsed every second

- **State:** fixed
- **Kind:** other
- **Test:** `tests/ledger/test_countdown.py::test_what_an_earlier_release_left_is_deleted_too`
- **Found by:** a review of what grows

**How it showed.** 50,000 expired records cost each api node 0.2 s of CPU a second.

**Cause.** Only a request deleted a record, and nothing deleted the key that marks its last change.

**Fix.** The countdown of [K5](K5.md) deletes each record. Those that 0.2.0 left go once an api node has run for their length. The marks go after a week of running time.

**Cost.** A request that a proxy holds for over a week is no longer known to be late.
