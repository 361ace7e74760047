# W23: The checker left out two faults on one switch

- **State:** fixed
- **Kind:** other
- **Test:** `tests/lab/checks/test_checks.py::test_two_faults_on_one_switch_share_an_alert_that_leaves_out_neither`

**How it showed.** W13 passed: an alert named one host's port while the whole rack lost packets.

**Fix.** `no_fault_hidden` takes the due faults that the other checks of precision leave out. 10 s after each is named, some alert must cover
it by part and by class; a shared one may name the whole switch. Kind, direction and size must be true of a fault there that is
under way, or that ended within 10 s.

**Not judged:** the rate of a shared alert, and such a fault that ends within those 10 s.
