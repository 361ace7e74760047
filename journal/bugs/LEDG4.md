# LEDG4: A change is refused with 428, and is in force

- **State:** fixed
- **Kind:** false statement
- **Test:** `tests/ledger/test_own_first_try.py`
- **Found by:** an independent test under stress

**How it showed.** While one store at a time was paused for 0.3 s, 5 of 995 new maintenances and 1 of 1,023 new labels were refused as "changed before", and had taken effect.

**Cause.** The first try committed, but had no answer in 0.2 s. The repeat failed its condition, and the route took its own write for another's. Ending maintenance and changing the rules on probing had the same flaw.

**Fix.** `Etcd.once` leaves a receipt in the same transaction, and a repeat that finds it has succeeded. The receipt goes with the write's lease, after which etcd refuses the repeat altogether, so the answer is then 503 and never a refusal.
Maintenance, labels, the rules on probing, topologies and verifications use it. Alerts, seals, intents and imports already knew their own writes.

Comparing values, as some writes did, cannot recognise a deletion, nor a write that another has since replaced.

**Cost.** One more key for 2 s, for each such write.
