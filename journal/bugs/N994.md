# N994: Loss of the largest packets on their way up is called east-west

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/alerts/test_shown_details.py::test_the_way_up_is_not_said_to_be_spared_by_a_fault_that_took_only_large_loopbacks`
- **Found by:** a sweep of new seeds

**How it showed.** In `real-gear:8200010` a leaf lost 0.1% of the packets of 1,400 bytes or more that came up to it. Its page said `across`.

**Cause.** A loopback sheds 20 bytes at each switch. It is still that large when it first crosses the leaf, and no longer when it goes up through it.

**Fix.** `across` is said only of a fault that has taken a small probe too. That page now gives no direction.
