# LABEL1: `labels import` removes labels and exits 0 when names carry a domain

- **State:** fixed
- **Kind:** lost data
- **Test:** `tests/notify/test_repair_desk.py::test_an_import_that_cannot_match_a_name_takes_no_label_away`, `tests/repair/test_host_names.py`, `tests/cli/test_label_tables.py`

**How it showed.** An export had two of three hosts with their domain. Their teams' labels were removed. A name with a tab was dropped without a word, and `VISION` and `vision` became two teams.

**Cause.** Each label was set by itself, and whatever could not be set was then removed.

**Fix.** All names are matched first, also with a domain, a user or another case. If a listed host would lose a label while some name matches nothing, nothing is changed.
To refuse every name that matches nothing would refuse every real inventory, which lists panels and BMCs too. Two names that could both be one host match nothing.
Two spellings of a value are refused, and accents are normalised.

**Left.** An import is not one commit. If it is cut short, a host that it moves has its old label, both or neither. It then fails, says so, and can be run again.
