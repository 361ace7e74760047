# ASK2: The maintenance of one port holds back the page for the server's other port

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_two_ports.py::test_the_maintenance_of_one_holds_back_no_page_for_the_other`
- **Found by:** an independent test of the clients, on real processes

**How it showed.** A server had two NICs, not bonded, on one ToR. One port was in maintenance, and 5% loss on the other was not paged. `verify` failed the sound port, and its drain was said to cut the server off.

**Cause.** A part was a switch and its peer's name, so either interface meant both.

**Fix.** Each such port is a part of its own, whose peer is HOST/ADDRESS. A maintenance under the host's name still covers both, and ends with either.
