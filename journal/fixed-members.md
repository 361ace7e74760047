# A guard whose Raft members never change

The three stores are always the same three voters, so Raft itself puts every confirmed write on two disks.
A store that comes back has the others begin a new term, and then copies from them. Without a quorum, the newest log and one more start.
There are no learners and no store ever serves alone; a model of what is left is searched over every order of three failures.

## The problem

The guard of [store-guard.md](store-guard.md) lost data in two outside checks running. The second time, a paused starter was taken to
have elected nobody, so the other went on alone and confirmed 67 writes on one disk. And a restart during another store's
return stopped the ledger for good, 12 times of 12, since a learner never notices that its leader is gone.

Both came from one choice: a returning store was removed and added again as a learner. That left two voters for a while. It made old
disks those of *former* members, which can be in no majority, so the newest log had to be able to start alone. That needed a rule for
when, a record forged into etcd's log, and a restore that began as a cluster of one.

## Options

| option | why not, or why |
| --- | --- |
| mend each case | a dozen lines cured the learner. Three standstills were left, and "two disks" would be one more state for the lone store |
| always go on from the newest log alone, out of clients' reach, until a second has copied it | one path, but every total outage then waits for a whole copy, and keeps the forged record |
| stop all stores whenever one returns | the fewest states, but one store that keeps crashing would keep the ledger down |
| keep the members, and begin a new term (chosen) | see below |

Only the last was built. The earlier entry had rejected it, because a leader remembers how far each log went, and a member with a
shorter one panics. But a *new* leader remembers nothing, and etcd hands over the lead on request. Once the other
two have committed in a term that began while a store was stopped, they hold all that it ever confirmed, and its votes are for terms
that are over. It is then an ordinary member that lags, however old or empty its disk.

So any disk, even an empty one, can be the newest log's partner. A first start, a restore and going on from one disk are all the same
round, with empty partners.

| | before | now |
| --- | --- | --- |
| kinds of round | 4 | 1 |
| changes of members in a return | 3 | 0 |
| states of a member | voter, learner, removed, alone | voter |
| writes to etcd's log by us | one record | none |

It is not shorter: 1,384 lines against 1,270. What went is made up for by advice to the operator, by saying what was lost, and by the restore.

**The price.** Each return costs a change of leader. With two stores given up, a second machine must run before anything is served.
The stores' addresses and number change only by a restore. A first start compares contents like any round, and takes about 2 s.

## The search

`make store-search`. The model calls the real `rules.py`. Any step may be delayed, so pauses and cuts are free; a failure is a kill with a
kept, empty or old disk, all three killed, a deposed leader or a round that times out. It follows one write, made at any moment.
A standstill is a state from which no steps lead to three serving stores, an operator being allowed only while two disks lack the ledger.

| three failures, from | states | found |
| --- | --- | --- |
| a serving ledger | 255,825 | nothing |
| a first start | 1,233,515 | nothing |
| a restore | 1,131,749 | nothing |
| a serving ledger, with the lone store put back | 26,062 | a lost write, in 8 steps |
| ... with the learner put back | 193,912 | a standstill, in 4 steps |

**It found four faults in the new guard, after 800 runs on real processes had found none.** Each needs an operator's `give-up-store` and then more failures.

1. A starter that had moved on to another round, with the same stop, did not void the first.
2. An empty partner put its copy of an earlier generation out of use at once. If the first starter then lost its disk, the only copy was in
   `former-*`. Now it stays in `aside/` until the store serves.
3. A guard that decided, and was then held up, started its etcd beside a later round, and made a majority without the newest log. Now a
   guard says that it starts, and then looks again.
4. A store that had been given up came to hold the only copy, and no command would use it.

The first model had 2 million states for two failures. Keeping of a stop only whether it is the current one, and dropping
what can no longer matter, brought that to a quarter of a million.

It knows nothing of etcd's habits, and real processes showed two: an empty etcd exits if the cluster has never had a leader, which
is why a restore first runs a majority on its own machine; and if its peer is still replaying a large log, which restarted a round for 20 s.

Not in the model: damaged disks, five stores, a store that is given up but only paused, and old disks other than those of the start.

## On real processes

`make store-failures SEED=100000`, but with 20 trials at once on 8 cores, which kept them full: 33 minutes. There were 439 pairs and
1,250 triples, of which 1,040 got to the moment of their last failure.

| | |
| --- | --- |
| confirmed writes | 275,426 |
| lost though a copy survived; stale reads; standstills | 0; 0; 0 |
| plans that destroyed every copy of some writes | 14, and all said so |
| plans with two empty disks that needed the commands which the guards named | 12 |
| with no disk emptied, writes resumed after the last failure ended | in 0.3 s at the median; **twice in over 10 s** |
| no verdict, since the last read met an election | 1 |

The two slow ones took 15.3 s (`old:L pause:L@new_term cut:G`) and 10.4 s (`old:L cut:F old:F@quorum`). The first, and the one without
a verdict, fell in the minute in which the virtual machine was being snapshotted; twelve more runs of it took at most 1.1 s. In the second
every step was slow, as on a starved machine. Neither cause is proven.

`benchmarks/store_damage.py`, 100 flipped bits: the 76 in one store left everything intact. Of the 24 in all three, 8 did, and in 16 the stores refused to serve.

## Again, on the guard that keeps checksums

The guard has since come to write to a log in one case ([N93](bugs/N93.md)), and to keep checksums ([R2](bugs/R2.md)). `make store-search` was run before and after those changes, with the same result:
nothing in 238,377, 943,571 and 841,845 states, and each of the four bugs that were put back was found. The model has no damaged disks, so it says nothing of the changes themselves.

**Only 398 of the 1,689 plans of `make store-failures` were run; 1,291 were not.** It had three cores, which other work also used, for about half an hour. The seed was the default.

| | before the last fix of [N280](bugs/N280.md) | after it |
| --- | --- | --- |
| parts | 1/16, 2/16 | 3/32, 4/32, 19/32, 7/64 |
| plans | 212 | 186 |
| of those, recovered before the moment of their last failure | 29 | 29 |
| confirmed writes | 44,554 | 37,581 |
| lost though a copy survived; stale reads; standstills; no verdict | 0; 0; 0; 0 | 0; 0; 0; 0 |
| writes resumed in over 10 s | 0; at worst 8.8 s | 0; at worst 5.8 s |
| destroyed every copy of some writes | 4, and all said so | 1, and it said so |
| emptied two disks, and needed the commands which the guards named | 1 | 3 |
