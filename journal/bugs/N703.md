# N703: An alert resolves without a word when its class is taken out of `probing.classes`

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/localizer/test_new_topology.py::test_an_alert_is_followed_in_its_class_and_its_end_says_if_that_is_no_longer_probed`
- **Found by:** a tester of operations, on real processes

**How it showed.** A leaf lost 2% of the class `storage`, and was paged. The class was removed and the nodes restarted. The alert resolved with no note, while the loss went on.

**Cause.** An alert's signature had its class only by number. Once the classes changed, that number was another's, whose clean probes ended the alert. Putting the classes in another order could do the same.

**Fix.** The signature also has the DSCP of the class that was lost, and the fault is followed in whichever class has that now. If none has, it is followed in all, and its end
has a note that says so, as for a link that has left the topology.

**Cost.** A signature has one more number. Older ones are still read, and get no such note. An older localizer follows a new one as a fault of the whole switch.
