# Following an alert that changes

Severity is a label in Alertmanager, and each round resolves whatever of ours the peer holds and the ledger does not.
An acknowledgement stands until a warning becomes critical. hopsight pages for its own blindness, if no node sees.
A webhook's rejected event is set aside and tried again, so later ones go on and each switch's stay in order.

These were decided by argument and tested against a real Alertmanager; none turned on a measurement.

## Severity

Routes and silences match labels, so as an annotation severity could neither page nor escape a silence for warnings.
As a label, a change leaves the old label set firing for a day. Repeating a resolution for each severity 12 times, as
was done for one, would still miss a late `firing` from a paused node. Asking the peer for our open alerts, in place of
"are you ready", costs no more requests and needs no memory. The peer is read before the ledger, so what it held and the
ledger lacks is surely over.

## Acknowledgements

Whether one stands is worked out from the alert's events (`ledger/alert_state.py`), so the localizer need not know of
them. A request names the last event that its sender saw. If the alert became critical since, it is refused: nobody
takes a page that they have not seen.

## Blindness

Every api node tells Alertmanager, so one that is cut off would page while another still watches, and the two would
open and close the alert in turn. Paging only with a quorum would miss the worst case. An inhibition rule would depend
on the operator's configuration. Instead a blind node reads the heartbeat at the peer, and pages only if nobody has sent
one for 12 s.

## A webhook that rejects an event

| option | why not |
| --- | --- |
| retry for ever, as before | one event stops all later ones |
| drop it after a few tries | a receiver that answers 400 for a wrong secret loses everything |
| drop it once a later one is accepted | a receiver that recovers between the two loses a good event |
| **set it aside, and retry until a later event of its switch is accepted** (chosen) | |

Answers that are about the receiver (401, 404, 429, 503, a timeout) still hold everything back. The price: a receiver
that rejects everything for a while may get only each switch's newest event, and beyond 100 the oldest are given up.
