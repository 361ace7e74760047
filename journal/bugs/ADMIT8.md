# ADMIT8: The timeline lacks an alert of an outage

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/repair/test_clocks.py::test_a_node_files_each_alert_that_a_switch_had_while_it_was_blind`
- **Found by:** an independent test of the record under failing nodes

**How it showed.** A switch had two alerts while the stores, or both api nodes, were away. The timeline had only the second, and `between` knew of no fault during the first.

**Cause.** There were two. The recorder looked only at each switch's last alert. And it filed what it learnt late under the present minute, which a question about the past does not read.

**Fix.** It files every alert that a node keeps of a switch, which is the last eleven, under each of the last 30 unseen minutes that the alert spans. A node notes nothing until the feed has the outage's events, or it would date the later ones as new.

**Cost.** After an outage, each such minute is one more write.
