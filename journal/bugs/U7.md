# U7: With the wrong ERSPAN type in the topology, a lasting fault is resolved

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_clear_under_a_stall.py::test_a_tors_alert_stays_open_though_the_topology_wrongly_says_that_copies_are_numbered`

**How it showed.** A review of the defaults noted that `import-netbox` and the topology assume ERSPAN III, while the commonest chips send type I. In a simulation of that, the alerts of all five ToRs that went on losing probes were resolved once their hosts fell silent.

**Cause.** Each copy was parsed by its own header, but two conclusions went by the topology: that a ToR's numbering would show a loss without any reply, and that a switch's clock had shown no queue. A type III clock in an unknown unit was misread in the same way.

**Fix.** Both go by the copies. Each capture tells the localizers which switches send no numbers, and a clock that reads 0 rules out no queue (`test_copies_without_a_clock_rule_out_no_queue_whatever_the_topology_says`). A simulation of full queues showed no false page from the clock alone. Another default was not chosen: it would change every imported topology, and leave a wrong entry as harmful.

**Cost.** One more pass over the captured records. One loss in 256 goes without its clock's hint.
