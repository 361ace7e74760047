# Setting up switches that we cannot try

`mirror-config` fits itself to a switch's running configuration when it is given one. Without one it prints only what cannot collide with what is there.
A copy's direction comes from its MACs and its header, with nothing more to be declared in the topology.
No hardware has run any of it: the checks are SONiC's YANG models and its source.

## SONiC's table

`AclOrch::addAclTable` refuses a second table of type `MIRROR` in a stage, and many switches have `EVERFLOW`.

| option | against |
| --- | --- |
| our own `MIRROR` table, as before | refused wherever there is one |
| always write to `EVERFLOW` | without its definition the rules wait for ever on a switch that lacks it; with one, `config load` replaces its ports |
| the table that is there, with our ports added | its own rules then copy more: [LEAK1](bugs/LEAK1.md) |
| **the table that is there, if it has our ports; else a table with a type of our own** | takes a table's worth of TCAM, and needs `ACL_TABLE_TYPE` |

`AclRule::makeShared` picks a mirror rule by its action, not by its table's type, and the limit goes by the type's name. The YANG models of December 2026 accept
both forms, for three chips, with yanglint 2.1.30; a table bound to `eth1` fails them, which shows that the check bites. They do not know of the limit, or of bundles' members: our tests check those.

The undo is a script of `sonic-db-cli`, since `config load` only adds. Rules are named for what they match. Numbered ones moved when a prober was added, and
`config load` merged a rule's old `DST_IP` with its new `SRC_IP`.

Most Broadcom chips refuse the egress stage. Refusing to print for a topology that says `egress: edge` would have stopped the ingress mirror too, so that stage is left out, with a line that says what to change.

## Decapsulation for the probers alone

SONiC keys a tunnel's end by tunnel and destination, with one source. One prefix would do if the probers shared one; a tunnel for each always does.
EOS's `decap-group` takes no source. An ACL on the ports can guard it, but a port has one ACL, and replacing an operator's would open more than it closed. So ours goes only on ports that are shown to have none.

## A copy's direction

| option | against |
| --- | --- |
| the source MAC, as before | a VLAN has a MAC of its own |
| type III's bit alone | Open vSwitch fixes it for a session, and the commonest gear has no header |
| more MACs in the topology | NetBox seldom has them, and one that is forgotten is silently wrong |
| the TTL | a rerouted probe has a lower one, and a reply's first TTL is the host's choice |
| **own MAC, then the bit, then "from no switch and bound for the edge"** | misreads a switch that has a MAC for each port and is said to make egress copies; that was misread before too |
