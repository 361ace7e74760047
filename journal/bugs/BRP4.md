# BRP4: `import-netbox` omits a switch's disabled ports untold, and gives a prober a VIP

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_netbox_answers.py::test_an_uplink_that_is_disabled_at_both_ends_is_told_of`, `::test_a_prober_never_gets_a_vip`

**How it showed.** An independent attempt to break [OPS6](OPS6.md)'s fix disabled a cable at the switch's end, and gave a prober a VIP as its primary address. Nothing was said.

**Cause.** Disabled interfaces were not fetched, and a primary address was taken whatever its role.

**Fix.** They are fetched and told of. A floating address is never anyone's own.
