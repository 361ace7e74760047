# N943: In a staged change of topology, a pause of the only localizer makes the api nodes change over too soon

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_leaving.py::test_when_the_views_stop_an_api_node_is_blind_just_while_there_is_none`
- **Found by:** a tester of the fix of [N941](N941.md), on real processes

**How it showed.** Twice in two runs, with pauses of 2.2 and 3 s. With three analyzers, a pause of one moved nobody.

**Cause.** While the ledger answers, an api node leaves as soon as the view is stale. That is also how it follows an ordinary change.

**Fix.** An api node no longer guesses why the views have stopped. It shows the topology of whichever view comes next, which it reads from the ledger:
see [stored-topologies.md](../stored-topologies.md).

**The tests.** One wanted the node to leave within 3 s of the last view, and another wanted it to stay through a pause of 4 s. Their inputs were the same until then.
The new test runs both, with either file at the api node, and requires that it reads blind while there is no view and at no other time.
