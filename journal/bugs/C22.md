# C22: An alert's page fails once its peers have lost no probe for 20 minutes

- **State:** fixed
- **Kind:** crash or hang
- **Test:** `tests/api/web/test_quiet_peers.py::test_an_alerts_page_outlasts_a_spell_in_which_its_peers_lose_nothing`

**How it showed.** Shown by setting the count that such a spell leaves, not by waiting.

**Cause.** The peers' count of losses fades towards zero, and a tiny one overflowed `Loss.measured`.

**Fix.** `Views.alert` rounds it. (Commit 6c421a4.)
