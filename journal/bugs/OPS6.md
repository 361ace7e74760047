# OPS6: `import-netbox` omits links and picks addresses without a word

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_netbox_answers.py::test_an_uplink_that_is_left_out_is_told_of`, `::test_a_cable_with_two_ends_on_each_side_is_two_links`, `::test_a_host_gets_its_own_address_and_not_one_that_may_move`

An independent test of the operator's tools showed these with the real command and a stand-in for NetBox. No real NetBox has run the fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| An uplink vanished if its far end was disabled, its trace broken or its cable planned | only an inactive far device was told of | each of a switch's cables that is left out gets a line |
| A host or switch got an older VIP or anycast address | the oldest won | the primary wins, and a floating one is never taken |
| A cable with two ends on each side became four links | each end was joined to all | they pair off, and that guess is told |
