# A probed port and an ERSPAN type that nobody chose

A new cluster on real interfaces must name its probed port, and the shipped file names 29011. A file that names none still means 47011.
`mirror.erspan` has no default: if it is left out, each copy is read by its own header, and the importers write no type that they were not told.

## The port

47011 is among the ports that Linux gives to outgoing connections, so a host could be using it unless it was reserved. Switches do not care: they mirror by DSCP and the prober's address. Hosts' firewalls do.

| option | verdict |
| --- | --- |
| change the default | a running cluster would probe a port that its hosts' firewalls drop. During the upgrade its nodes would also ignore each other, since their ports would differ |
| require the port in every file | every existing node would refuse to start after the upgrade |
| keep the port in the ledger | probers would need the ledger before they could open a socket, and `preflight` has none |
| **require it when a ledger is founded** | chosen. That happens once, and only to a new cluster |

A cluster on someone else's etcd is never founded, so only the shipped file guides it. The lab keeps 47011: the port is hashed into every path, so another would change every simulation.

## The ERSPAN type

The default was 3, though most listed systems send type 1. Nodes did not rely on it: they read each copy's type from the copy, and notice after six copies that a switch does not number them.
The harm was that `import-netbox` and the import from containerlab wrote `erspan: 3` into users' files as if it were known.
Requiring the type was rejected, since existing files with `mirror: {}` would no longer load.

Inside, a type that is left out is still held as 3, the type that has everything, so such a file builds the same topology as before. `preflight` therefore reports it as `erspan: 3` when it measures another.
