# I23: import-netbox accepted the loss of any number of cables, and of a tenth of the hosts in every round

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/topology/test_removals.py`

**How it showed.** With `--every`, 32 hosts fell to 18 in seven rounds, and no import was refused. Cables were not counted at all.

**Cause.** `replace_topology` compared only the names of switches and hosts, and only with the file of the round before.

**Fix.** Cables are counted too. Those between switches have a count of their own, since all of them could hide in a tenth of the
hosts' cables. What has gone is kept in `FILE.removed.json` and adds up until an import with `--allow-removals`, so the count also
holds for imports from cron and across a restart. What comes back is taken off. `make netbox` passes against NetBox 4.7.3 with this and [I11](I11.md)'s paging.

**Cost.** A site that retires hosts steadily needs a person each time that a tenth of them has gone. Moving a cable counts as removing it.
