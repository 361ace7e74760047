# Each alert has its own labels, and is owed until a peer has held it

A page carries the `seq` of its alert's firing. The ledger records which pages some Alertmanager has held, and a critical alert that ended before then is posted late.

**The problem** is [PAGE1](bugs/PAGE1.md). Alertmanager's source (0.35) confirms three things. It merges posts with the same labels and keeps the earliest start. It notifies only if a group has a firing alert
that its last notification lacked. And it sends nothing for an alert that is resolved before its group's turn.

| how to tell two alerts apart | result |
| --- | --- |
| resolve the old page, wait, and fire again | not built: it delays the page, and two api nodes race |
| a `page` that never repeats | not built: a node of 0.2.0 resolves such a page at every step |
| a plain new label | not built: a node of 0.2.0 takes the page for another hopsight's, posts its own, and after a downgrade never resolves it |
| **a new label that `routing` names** | a node of 0.2.0 strips it, and keeps the page up as its own |

A page without the label stays open for as long as its switch has an alert. It stands for that alert only if it began within a second of it. Otherwise a numbered one is posted too.

| how to know that a page was sent | result |
| --- | --- |
| a record for each peer | not built: a peer that returns after a day would repeat what the others had sent |
| **one record for all** | a page counts once a peer has shown it in three readings, over 15 s; or over 1 s, if it went out in time and has ended |

With 0.25 in a cluster that was still settling, four alerts that were held for 1 s each were all sent, after 9.9 s.

**Measured.** Two seeds of `test_pages_under_failures.py`, each with about 30 critical alerts: 0.2.0 loses pages in both. The new code loses none, alone or beside a node of 0.2.0.

**Wrong guesses.**

- A late page was first shown for as long as its alert had lasted. That compares two writers' clocks, and an older test caught it.
- Beside a node of 0.2.0, a late page was resolved by that node and posted again. A page that goes while the peer has not restarted now counts as shown.
- Two alerts within one second both fitted an unnumbered page. It now stands for neither.

**Limits.** A warning is not sent late. Nor is an alert that ended while no api node of this release ran, if over a day of events has followed. What a node has forgotten, it reads back: [PAGE6](bugs/PAGE6.md).
