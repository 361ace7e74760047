# I4: Adding a traffic class with a rolling restart gives wrong answers

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/cluster/test_changed_classes.py::test_only_nodes_with_the_same_classes_hear_each_other`

The same cause as [A3](A3.md).
