# LEAK2: On EOS, `mirror-config` opens ways past the operator's ACLs

- **State:** fixed
- **Kind:** leak
- **Test:** `tests/cli/test_switches.py::test_eos_puts_no_acl_of_ours_in_the_way_of_the_operators`, `::test_eos_unwraps_only_once_every_way_in_keeps_out_others_ip_in_ip`, `::test_a_configuration_that_may_hide_an_acl_is_refused`

**How it showed.** An independent test gave a port its ACL by an `interface profile`. The output put ours, which ends in `permit ip any any`, on that port.

**Cause.** A port was taken to have no ACL unless its last block said so. The same mistake had other forms:

- an ACL in an earlier block for the same port, on its VLAN, or as a traffic policy;
- ports that the topology does not list, such as a border's uplinks, got no guard;
- decapsulation was printed though a port was unguarded, or without `--running`. Anyone's IP-in-IP then met the ACLs only with its outer header.

**Fix.** `eos_config.py` lists every way into the switch, and what filters it. A file with an unknown profile or a range of ports is refused. Decapsulation is printed only once each way has our ACL, or the operator's begins with our lines.
Printing again takes our ACL off a port where it hides the operator's, and removes rules that are no longer wanted.

**Not confirmed.** We found no vendor's text on whether a port's ACL takes the place of its VLAN's, so we assume that it may. No EOS has run any of this.

**Cost.** Without `--running`, or beside a traffic policy, the switch ends no IP-in-IP until the operator adds that.
