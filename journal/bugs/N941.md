# N941: An api node leaves the old topology when the ledger loses its quorum

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/topology/test_leaving.py::test_an_api_node_stays_through_a_spell_without_the_ledger`
- **Found by:** a tester acting as an operator, on real processes

**How it showed.** Only the api machines had a new topology file, and two stores were paused for 5 s. Both api nodes changed over, and read blind until the other
machines got the file, with a false `HopsightBlind` page. Alerts still went out.

**Cause.** An api node left once it had no fresh view, and without a ledger it has none.

**Fix.** It leaves when the ledger holds another topology's view; or when the view is stale, though the ledger has been read without a break for 10 s.

**Cost.** None in an ordinary change. While the ledger is out of reach, an api node keeps its old topology.

**What is left.** [N943](N943.md).
