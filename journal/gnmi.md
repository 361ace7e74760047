# The switches' own state, over gNMI

Each api node has a collector, in a process of its own. What it learns changes what Alertmanager is told, and lets drains and verifications finish on bundles and bonds.
No localizer hears of it, so the decider has no new case, and every simulation is the same as before.
A port's state is dated by its switch's last message, and each answer about a switch that has stopped takes two neighbours.

## Where the state goes

| option | for | against |
| --- | --- | --- |
| a collector role that tells the localizers | the ledger's alert and the webhooks would have one cause too | a new message and a new failure in the decider; a wrong feed could keep an alert out of the ledger; a page would depend on one more node |
| the ledger | all api nodes would agree | thousands of writes a second, for what can be read again |
| a thread of the api node | no process to look after | 0.7 of a core under the lock that every page needs |
| **a process beside each api node** | no leader and no disk; a node without it pages as before | the work is done once for each api node; webhooks get all causes |

Only the last was built. A link's maintenance already holds pages back in the same place.

## What gnmic's source changed

It was read at commit `31d3bbda`, since no package of it could be had.

- A subscription first gets the present state, and only then is registered for changes. What changes meanwhile is lost, and 1.5 million leaves would take minutes.
  So hopsight subscribes with `updates_only`, and reads a switch's status with ONCE when it is first asked about. A start takes 5 s, and the collector holds 80 MB.
- That first state leaves out whatever is older than the cache's `expiration`, so the documents turn that off.
- A sampled subscription repeats old values, so the sign of life is taken as a change. Its leaf must change each time, which the date does.
- A path without its list's key matches nothing. The lab's server is as strict.

OpenConfig's models have no PFC counter, only 802.3x's, so that path is a setting.

## What is believed

| choice | why |
| --- | --- |
| a value's age is by the switch's timestamp, less half a second | by arrival, a feed that lags a minute looks fresh |
| two neighbours must have gone down within 10 s of the alert | with "all are down", one old fault and one lie would hold back a dead switch's page |
| "stayed up" needs 10 s of following | a node that starts after a switch is back would call it dead |
| a hold ends when the feed does | the switch could come back dead, and nobody would know |
| silence counts only if `out_of_band` | uplinks that are cut or drop everything silence a switch that is managed through them |
| a bundle passes only if its ends are healthy too | the switches count no loss inside themselves, and the verification's loopbacks may all take one member |
| a bond's leg must be receiving frames | only one switch tells of it, and a frozen one goes on saying "up" |

[port-counters.md](port-counters.md) refused to hold pages back, since a switch without power looks the same. That is still so. But with three levels such a switch gets only a notice already, so it gets the same warning here.

Comparing one end's packets out with the other's packets in was not built: samples that are a millisecond apart already differ by more than the loss that is sought.

## What an independent test found

The campaign had found none of these, and all are mended.

| wrong guess | what came of it |
| --- | --- |
| that a switch which was once seen to be off stays so for 30 s | a running switch with cut cables and a late sign of life was paged after 34 s, or never |
| that any silence means off | a cut-off switch was never paged if its gNMI had never answered, or went over the cut links |
| that waiting for the switch's next sign of life is short | with `sample_s: 15` a page waited 14 s |
| that a port without an entry in LACP is a plain link | a member that had left its port channel counted towards a `safe` drain |
| that a cleared counter can be counted afresh | a verification passed after seconds of FCS errors |
| that a link comes up as it is enabled | the seconds in between read as a cut, and paged |

## Measured

| `benchmarks/gnmi_load.py`, 12,000 switches, a busy virtual machine | cores | memory |
| --- | --- | --- |
| one stream | 0.79 | 84 MB |
| the same with grpcio's event engine off, as beside an api node | 0.66 | 80 MB |
| a connection to each switch | 1.12 | 857 MB |

`benchmarks/gnmi_nights.py` ran 38 nights on unused seeds, after the first five of those mends. It gave 34 `safe` drains and 13 passes that rested on gNMI, 9 held pages, 7 pages with one cause, and 10 named members.
One of those was judged false: in `84813012` a switch that had been frozen for 27 s told of the errors that its cable had had meanwhile. It was the alert's own cable, and nothing can date such errors, so the check now allows for that.

`tests/repair/gnmi/test_drill.py` does it on real processes with a real Alertmanager, in 95 s. `grpcurl` with the real `gnmi.proto`, and pygnmi's client, both read the lab's server.
