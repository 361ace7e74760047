# N720: After a restore, switches that were mended long ago page anew

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/notify/test_stale_pages.py`, `tests/lab/sim/test_restored_alerts.py`
- **Found by:** a tester of the clients

**How it showed.** `python -m audit rollbacks --seed 74005`: two alerts were open in the backup and resolved before the restore. The pager then got a
new critical page for each, 49 s after their faults had ended (P20).

**Cause.** The restored ledger holds them as open, and every open alert that Alertmanager lacked was posted.

**Fix.** In two parts, since the nodes may or may not have been restarted.

- A localizer that had read an alert's resolution, and finds that the ledger has lost it, writes it again as soon as it is not blind.
- Each view lists the open alerts that *stand*: their fault has been seen by this localizer, or after 5 s no probes show its place clean, as at a switch
  that is off. An alert that has claimed nothing since writes were lost, and that Alertmanager lacks, is posted only once it stands. One that
  Alertmanager holds is left alone, and so is never resolved there (P35).

In the simulator a fault of 0.1% that goes on stood 0.4 to 4.5 s after the restore, in 18 runs. The api node looks once a second.

That was too easy to meet: see [N850](N850.md).

**Cost.** That wait, for a fault that came back after the backup or whose page Alertmanager has forgotten; while hopsight is blind, it lasts.
If every localizer was restarted, a mended switch is still in `/alerts` for 30 s, and Alertmanager is not told of it. A switch that is off pages, mended or not.
A view has one more field, which older api nodes cannot read.

**Not taken.** Resolving every alert at a restore would end those of lasting faults (P21), and drop their acknowledgements (P23).
