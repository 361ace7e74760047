# GEAR1: `mirror-config` misreads aliases, QoS maps, priorities and EOS's management network

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cli/test_switches.py::test_an_alias_that_is_another_ports_name_is_not_guessed`, `::test_every_map_that_a_port_uses_is_checked`, `::test_the_operators_table_gets_no_rule_above_the_highest_priority`, `::test_eos_sends_no_copies_to_the_management_network_either`

An independent test of `mirror-config` found all four.

| how it showed | cause | fix |
| --- | --- | --- |
| The wrong ports were bound, on a switch whose aliases are other ports' names | a name always won over an alias | one reading must fit all of the switch's `interfaces`, and its `DEVICE_NEIGHBOR`; otherwise it is refused |
| No word of a mark in another queue on the uplinks | only one map was read | each map that `PORT_QOS_MAP` gives our ports is checked. Its keys are lists of ports, or `global`, as in SONiC's `qosorch.cpp` |
| A priority of 1,000,000, where the YANG model ends at 999,999 | one more than the highest | we then use our own table |
| On EOS, analyzers on the management subnet were accepted | the check was SONiC's alone | both share it |
