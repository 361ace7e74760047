# PROM1: The default `link_down` query reads every port as down if a series has no `oper_status` label

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/repair/test_counters_by_name.py::test_by_the_default_queries_a_state_without_its_label_is_not_down`

**How it showed.** With promtool. gnmic may be told to map states to numbers, and `oper_status!="UP"` matches a series without that label.

**Fix.** The query also asks for `oper_status!=""`. Such a port's state is then not known.
