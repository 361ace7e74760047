# Whose ledger an etcd holds

A ledger in an etcd of the operator's own has a digest of each secret that its cluster has had. A client with another secret makes no call on it.
After a change of secret, an api node whose folder knows the ledger adds the new digest. The code is in `ledger/cluster_mark.py`.

## The problem

Two clusters that listed one etcd became one ledger ([LEDG2](bugs/LEDG2.md)). But a cluster changes its secret, its addresses and its machines, and must never be locked out of its own ledger.

## The options

| option | verdict |
| --- | --- |
| a setting for the keys' prefix | It helps only those who know that they share. |
| the nodes' names or addresses | Copied configurations have the same names, and a restore may change every address. |
| a random ID on each node's disk | A new machine has none, and must be let in. So must the second cluster's. |
| refuse only while the other secret is in use | The second cluster would take the ledger whenever the first is stopped. |
| the secret, with two ways to add another | Chosen. |

| what has happened | who gets in |
| --- | --- |
| The ledger has no mark: it is new, or from an earlier release. | Any node, until the first api node marks it. A prober's mark could lock its own cluster out ([LEDG21](bugs/LEDG21.md)). |
| The secret was changed. | An api node whose `founding` file names one of the ledger's generations. It adds the mark, and the others follow within a second. |
| The secret was changed, and every api node's folder is lost. | `note-restore`, which a restore needs anyway. It refuses if another cluster writes within 3 s. |

The second rule also lets an upgraded cluster in if a stranger marked its ledger first. hopsight's own stores are not marked, since each belongs to the cluster whose file lists it.
