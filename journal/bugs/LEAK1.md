# LEAK1: `mirror-config` binds the operator's SONiC mirror table to more ports

- **State:** fixed
- **Kind:** leak
- **Test:** `tests/cli/test_switches.py::test_the_operators_table_gets_no_port_where_its_rules_would_copy_customers_packets`, `::test_after_several_loads_any_one_undo_leaves_sonic_as_it_was`, `::test_a_table_that_the_last_release_widened_is_narrowed_by_the_undo_before_anything_else`, `::test_no_rule_stays_for_an_address_that_is_no_longer_a_probers`

**How it showed.** An independent test gave `--running` a switch whose `MIRROR` table copied everything on one port. The output added three ports to that table, so its rule would have copied customers' packets to a third party. After a second load, neither undo restored the switch.

**Cause.** SONiC allows one `MIRROR` table in a stage, so we joined the one that was there. A table's ports hold for all its rules. The undo took the running configuration for the original.

**Fix.** The operator's table is joined only if it has our ports already, and room above its priorities. Otherwise we use a table with a type of our own.
The undo deletes our rules by their prefix, so also those of later loads. A mark's former traffic class is kept on the switch, in our rules' names.
A rule for an address that is no longer a prober's would copy whoever gets that address: printing is refused until the undo has run.

**Switches that 0.2.0 has widened** keep no record of it. If the table ends with all our ports, in our order and out of its own, the undo takes them off and says so. If only some were added, nothing shows which: the changelog says to run the undo that was kept from before.

**Cost.** A table's worth of TCAM where the operator's is narrow.
