# GAP6: A localizer that restarts while the stores are away takes its cell back, and pages nothing

- **State:** fixed
- **Kind:** late or missed
- **Test:** `tests/api/test_without_the_ledger.py::test_an_owner_that_restarts_meanwhile_leaves_the_paging_to_its_standby`
- **Found by:** the outside check of the promises

**How it showed.** In `storeless --seed 85723` the owner's machine was killed for 8 s while every store was away. Its standby took over and paged eight faults. Four that began 34 s after its return were proved by all three localizers within 2 s, and never paged.
In the run before, the same failure had hit a standby.

**Cause.** A node that starts without the ledger writes nothing until it has read it. But a localizer was chosen as the owner by its evidence alone, so it took the cell back once it had 9 s of that.

**Fix.** A localizer that has not read the alerts since it started ranks as one without evidence.

| option | why not |
| --- | --- |
| rank by whether it has read them lately | every slow commit would move cells between their holders |
| let it start from the api nodes' copy of the alerts | it has not confirmed its topology either, and a stale file must write nothing |

**At size.** With the same seed at `88889120`, the standby paged those four in time.

**What is left.** If all of a cell's holders restart in one outage, its faults wait for the ledger.
