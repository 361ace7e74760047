# Several fabrics, tried as a user

Someone who wrote none of it ran the three example fleets on real processes, with a real Alertmanager, and asked the commands while nodes failed.
No page was false or missed. Three answers were wrong and one misleading, and those are mended. Two lesser things are left.
The machine was overloaded, so nothing here is a measurement of time.

| fleet | what was done |
| --- | --- |
| `front-and-back` | `between`, `drain-check`, `impact`, a label that was set and removed, and `between --during`; one fabric's only prober killed, with a fault in that fabric and in another; a rail off while every store was away |
| `two-buildings` | a link between them shut; one building's prober killed while the other link lost 1%; `between`, `drain-check` and `verify` at each step |
| `underlay` | a prober killed, 0.1% loss at a leaf, a spine off, a rack excluded, an analyzer restarted |
| without a cluster | `check` and `mirror-config --all` with four kinds of `os`, and with one that is not known |

| found | now |
| --- | --- |
| `drain-check` of an underlay's leaf was `safe`: "it is on no path that is in use". Its servers are only not listed | `unknown` |
| `between` was `clear` across two buildings while a link between them passed nothing. A dead link gives the same notice as a shut one | `unknown` |
| `impact` of an underlay's leaf said "no server" | it says that they are not known |
| `verify` gave 1.8% to 2.4% "there and back" for a link between buildings that lost 1% one way. Its loopbacks cross twice | it says "there and back twice" |
| in an underlay with one prober left, a top switch that is off reads `unobserved`, and gets no `unreachable` notice | left |
| `probing limit` is accepted for an underlay's leaf, where there is no NIC to limit | left. `exclude` works |

**Not tried:** bundles between buildings, the importers, a change of topology that adds a fabric, and the console.
