# N943: In a staged change of topology, a pause of the only localizer makes the api nodes change over too soon

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/topology/test_leaving.py::test_an_api_node_stays_through_a_pause_of_the_only_localizer`
- **Found by:** a tester of the fix of [N941](N941.md), on real processes
- **Known issue:** With only one analyzer, if it pauses for 2 s or more while the api nodes have a new topology file and the probers do not, the api nodes read blind and page `HopsightBlind` until the probers get the file. Alerts still go out. Give the api nodes the file last.

**How it showed.** Twice in two runs, with pauses of 2.2 and 3 s. With three analyzers, a pause of one moved nobody.

**Cause.** While the ledger answers, an api node leaves as soon as the view is stale. That is also how it follows an ordinary change.

**What is left.** To wait 10 s, or for another topology's view. The api nodes would then follow an ordinary change later. That was not tried.
