# NET4: Renaming a server makes its port's alert page again

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_changing_topology.py::test_a_link_whose_far_end_is_renamed_pages_no_more`
- **Found by:** an independent test of changes of topology, on real processes

**How it showed.** A ToR lost 20% on one server's port, and its page was acknowledged. That server got another name, and 20 to 34 s later the alert grew in `scope`, which voided the acknowledgement. Once, a renamed switch gave its link a second alert from the other end.

**Cause.** Parts were compared by the names of their peers and interfaces, and the old part had those of the old topology. Ports without names go by position, so taking out an earlier port would have done the same.

**Fix.** What an alert has said is put into the present topology's names before it is compared (`Naming.renamed`): by its peer, else by its interface's name, else by its position.

**Cost.** Where ports have no names, a faulty link whose peer is removed cannot be told from one whose peer is renamed. If the port that moves up into its position fails before the alert has ended, the alert is updated, and pages anew only if that is graver.

**Checked since.** In ten simulations a switch at either end of a lossy link was renamed, with one cell and with several. None left alerts open at both ends. The alert's own switch is a new one once renamed, and pages anew.
