"""The guard's rules, searched over every order of failures and steps of recovery. No I/O and no clock.

`ledger.store.rules` makes the decisions, as it does for real. Around it stand small models of Raft and of the guard's
loop. Any step may be delayed for any length of time, so every pause and cut is covered at no cost in failures. What
they do through timers, an election or a round that is given up, counts as a failure.

One client's write is followed, and it may be made at any moment: if any write can be lost, so can that one.
Left out are a store that is given up but only paused, and damaged disks, whose cases `test_store_rules.py` has.
"""
