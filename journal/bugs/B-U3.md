# B-U3: After a change of topology, older history reads as empty

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/api/test_old_topologies.py`
- **Found by:** a tester acting as an operator

**How it showed.** After one host was added, a query by `tor` gave "No rows" with exit 0, an alert's pcapng was said to be past its retention, and its loss curve was gone.

**Cause.** Plans hold only numbers, and only today's topology was kept. Curves were only in the memory of api nodes, which restarted.

**Fix.** Topologies and curves are stored: see [stored-topologies.md](../stored-topologies.md). Where a topology is missing, each reader says so, and `query` exits 3.
