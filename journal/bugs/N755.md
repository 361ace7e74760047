# N755: Beside a loud fault and overrun policers, a sound switch gets a notice of ambiguous loss

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_notices.py::test_loss_on_links_is_not_called_ambiguous_while_the_tors_policers_are_overrun`
- **Found by:** a sweep of new seeds

**How it showed.** In `beside-loud:8100016`, `8100034`, `8100057` and `8100238`, about one run in twenty, a sound switch had an `ambiguous_loss` notice for 5 s.

**Cause.** A loud fault makes suspects of a whole pod, and their trials overrun the policers of IP-in-IP or of copies. The probes that are then lost with a copy missing seem lost, at random,
on all the links of a switch beside those. No proof passes, but the doubt lasts long enough for the notice.

**Fix.** The doubt does not count while most of the switch's neighbours on one side have been overrun in the last 3 s. Those four seeds now have no such notice.

**Cost.** A true notice of this kind waits until the probes are within the policers' limits. Coverage and alerts do not depend on it.
