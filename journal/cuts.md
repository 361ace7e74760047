# Which of a review's cuts were taken

A review of `ebbdb235` proposed about 3,000 lines of cuts. Three were taken, and one library was weighed and refused. The others would break a promise, or something that users have stored.
The rule was that a cut may cost no promise, and nothing that the documents of `ebbdb235` offer.

| cut | verdict | why |
| --- | --- | --- |
| webhooks' guessing at what a failure meant | taken | [one queue for each switch](webhook-queues.md) |
| `late_requests.py` | taken | `as_of` is required |
| the probers' check that every analyzer knows `routed_home` | taken, with `test_a_node_can_tell_whether_a_peer_knows_a_column` | only nodes of 0.2.0 lack that column. The changelog says to upgrade the analyzers first |
| `cluster/dialect.py` | kept | probers and analyzers are upgraded from `ebbdb235` one at a time |
| the other branches that name 0.2.0 (`applied`, `known_controls`, `held_back`, `recorder`, `mover`, `deliveries`) | kept | each reads a stored record, which must open whole. `routing.py`'s reads pages that `ebbdb235` left at an Alertmanager |
| one converting step for `unstored.py` and `backwards.py` | not made | `backwards.py` already runs once, to write the first summary. `unstored.py` needs a topology file that only the user has, and may bring at any time. A step that must be remembered would also have to follow each restore of an old backup |
| topology changes by file | kept | P61, and `docs/topology.md` offers it |
| incremental topology builds | kept | Larkfield changes a host every 2 s, and a whole build takes [6 s](cost-of-a-change.md) |
| moving old alerts to the archive | kept | ledgers of 0.2.0 have old alerts only there, so the reader stays whatever the writer does |
| repair of etcd's files | kept | P38: one damaged disk needs no person |
| the rebuilt pcapng | kept | P106, and `docs/console.md` offers it |
| one ledger clock | not made | see below |
| ClusterShell for `hostlist.py` | refused, by reading | ours refuses a list of over a million names before making it, and that check is half of its 59 lines |
| a proxy for `readers/protocol.py` and `followers.py` | refused | the limits would then hold only where someone has set a proxy up |
| a generated Python client | refused | its lines are mostly the moving between api nodes, cursors and `as_of`, which OpenAPI does not describe |
| one rule for `prober/rests.py` and `analyzer/stutter.py` | not made | they share an idea and no lines. A prober adds its pauses up; an analyzer rests at the second, and only while half of the others are live. One rule would change how either fails over |
| headers written twice, and copies read twice | kept | the second of each pair is the quick one, on the path of every probe |

## The clocks

There is one clock in the ledger, `archive/clock.py`, and `ages.py` only leaves marks of it. It stands still while no archiver runs, so that no fault can delete data early.
A maintenance needs the opposite: it silences pages, so it must end on time even if the cluster was down, or has been restored. On the ledger's clock it would outlast its time. So would an etcd lease, which begins anew at each election.
So `countdown.py` and `uncounted.py` stay. `repair/clocks.py` keeps no time; it says whether this machine's clock can date the timeline.

## Code that is written twice

A search for six equal lines, or lines of equal shape, found 59 pairs. By their places, nearly all are imports, lists of options or tables.
One was real: the settings of a cluster that has only stores, in four places. They are now `OTHER_SETTINGS` in `hopsight_lab/stores/cluster.py`.
