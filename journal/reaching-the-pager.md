# Reaching the pager by another way, and closing its incidents after a crash

An api node that cannot connect to an Alertmanager makes the same calls through another api node.
A page that ended while a lone Alertmanager was down is opened there again for 5 s, so that the all-clear is passed on.
Both are in `notify/`: `relay.py` and `alertmanager.py`.

## One node has the ledger, and the other has Alertmanager

Only `HopsightBlind` came, from the node without the ledger.

| option | result |
| --- | --- |
| the node without the ledger reads alerts from the other | not built: owed pages, routing labels and maintenance all need the ledger, so each would need a second path |
| **the node with the ledger sends its requests through the other** | nothing else changes. Its heartbeat arrives too, so the other no longer pages as blind |

Other ways are tried in the background: a paused api node accepts a connection and never answers, and would otherwise add 5 s to each retry while Alertmanager is simply down.
A post must echo a reading of the relay's clock from the last 10 s, since one that waited in a paused relay would reopen a page that has ended. Webhooks are not relayed.

## Alertmanager forgets what it has sent

It saves its notification log every 15 minutes and when it is stopped. Without an entry there it passes on no resolution. So the only cure is to make it notify of the page again.
With its log intact it does not, so a clean restart costs only 5 s for the all-clear. After a crash the pager gets the same incident's key once more, with words that say that it is over, and then the all-clear.

It is done only for pages that this node last left open at the peer, and only within 5 s of the peer's first heartbeat, or a node that had been paused would reopen what the other has closed.
It is not done for clustered peers: they get their log back from each other, and one of the others may have given the all-clear.
The earlier pages of an alert that has grown are posted again too, so that they are in the log when it ends.

**What is left.** The pages that were open are kept only in the api nodes' memory. If those restart too, or for a notice, the runbook says to close the incident by hand.
