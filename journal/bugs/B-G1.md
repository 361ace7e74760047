# B-G1: Importers, `mirror-config` and `decode` are silently wrong about real gear

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_netbox_answers.py`, `tests/topology/test_containerlab.py`, `tests/cli/test_switches.py`, `tests/analyzer/test_direction.py`
- **Found by:** reading the sources of real gear

**How it showed.** With exit 0, NetBox's ToR of a child role became a host, a nameless one vanished with its server, and one with `lo0` got its management address.
Containerlab's `ext-container` nodes became top switches, and the added prober was cabled to an exit switch. `mirror-config` printed a second `MIRROR` table,
bound to a bundle's members or to `eth1`, with GRE type 0x22eb and an egress stage: SONiC refuses or misreads each. A ToR's egress copy with its VLAN's MAC read as ingress.

**Cause.** Each had been tried only on files that we wrote to suit it. Every fallback was silent, and a copy's direction came from one MAC alone.

**Fix.** The importers print a line for all that they leave out or guess. `mirror-config` fits the switch's running configuration, and without one prints only what cannot collide.
`analyzer/direction.py` reads the direction bit and both MACs, for the analyzers and `decode` alike. Looking for the rest of each kind found three more: two servers of one name were merged,
an FRR spine over SONiC leaves became a host, and loading the configuration again after adding a prober merged two rules into one that matched nothing.
[switch-setup.md](../switch-setup.md) has the options.
