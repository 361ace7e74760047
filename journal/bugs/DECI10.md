# DECI10: Turning IPv6 off paged an acknowledged alert again

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_growth.py::test_a_class_that_is_renamed_since_only_ipv4_is_now_probed_is_no_wider`
- **Found by:** an independent test of the operator's tools, on real processes

**How it showed.** A ToR lost 1% of IPv4 only. About 10 s after a topology without IPv6 was applied, its alert grew in `scope`.

**Cause.** With one family the classes lose that part of their names, so the next update seemed to hit more than `IPv4`.

**Fix.** What an alert has said is compared under the names that its classes have now, as its links already were.

**Cost.** None.
