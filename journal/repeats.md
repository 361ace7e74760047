# Repeating calls to the ledger

A call with no answer is repeated at once only if a later call of the same process has been answered. Otherwise one call at a time is repeated, ever more slowly.
So a dead store costs what it did, and a slow ledger is sent its usual load and hardly more. The rule is in `ledger/etcd/repeats.py`.

## The problem

A request to a dead store is never answered, and nor is one that a follower passed to a paused leader. So each call was repeated after 0.2 s, up to seven times in 2 s.
A slow ledger was thus sent several times its load, and stayed slow ([MIL3](bugs/MIL3.md)).

## The options

Only the last was built. The others were turned down by counting.

| option | verdict |
| --- | --- |
| longer waits | Every failover of a store would make pages and probes that much later. |
| wait by the measured latency alone | A stall begins while the latency is still low, and gives no measurement. It is a part of the chosen rule. |
| repeat only if that store has answered nothing meanwhile | After an election the follower answers new calls, and never the ones that it passed to the old leader. |
| a budget of repeats, refilled by answers | One election needs about five repeats for each of ten calls. A budget of that size, in every process, is several seconds of a small ledger's work. |
| repeat what has been overtaken, and otherwise one call for all | Chosen. A queue answers in order, so nothing in it is overtaken. Once the one repeat is answered, all the others follow it to that store. |

The first wait is twice the quickest of the last three answers, between 0.2 s and 1 s. The quickest shows the ledger's queue, where a mean would show one large read.
A refusal comes from a store that is electing, and costs no commit, so it is followed up after 25 ms as before. The exception is a lease that has run out, which now ends the call.

## Measured

Sixteen switches, behind a proxy that passes a fixed number of requests a second, in order. The ledger stalls once, for 3 s.

| | the limit, over the usual load | requests a second afterwards | blind |
| --- | --- | --- | --- |
| before | 1.5 | 146 to 152, against 96 | for all 40 s that were watched |
| now | 1.25 | 90 to 94, as usual | for about the 3 s of the stall |

## One slow store

The first version guessed that slow answers mean a slow ledger. They may mean one slow store, which a client that repeats nothing never leaves ([LEDG20](bugs/LEDG20.md)).

| option | verdict |
| --- | --- |
| let only the first answer choose the store | Needed, but not enough: during an election the slow store may really be the first. |
| keep each store's times apart | Not built. The times of a store that is not called grow old: a dead one stays quick for ever, and one that has recovered stays slow. |
| while answers are slow, send one call every 2 s to a second store too | Chosen, with the first. The others take turns, and no call waits for the second store, so a dead one costs nothing. |

With one store 0.7 s or 0.9 s late and the others paused in turn, `/status` is now ready in every reading, where it was in 12 to 46%. Behind the limiting proxy, with 1.25 or 1.5 times the usual load, hopsight still sees again after the stall.
