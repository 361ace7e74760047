"""A pytest plugin: the tests of open bugs are expected to fail, each for its own reason.

`tests/known_failures/` has a file for each open bug:

    # ID: what is wrong.
    fails with: a regular expression that the failed assertion's message matches
    tests/path.py::test_name

Such a test fails the suite if it passes, or if it fails in any other way. So the list stays true, and hides nothing.

A false statement in a simulation fails its test too (`false_statements.py`), unless the bug's file names just that:

    says falsely: a regular expression that matches the start of the check's complaint
    tests/path.py::test_name

The test is then judged by its own assertions as before, and fails if the statement is no longer made.
"""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest

FAILS_WITH, SAYS_FALSELY = "fails with: ", "says falsely: "
KNOWN_FALSE = pytest.StashKey[dict[str, list[re.Pattern]]]()  # by test


def assert_none(problems: list[tuple[str, str]]) -> None:
    """The message begins with every check that failed, so that a pattern can allow just those."""
    checks = ", ".join(sorted({check for check, _ in problems}))
    assert not problems, "\n".join([f"failed {checks}.", *map(str, problems)])


def entries(folder: Path) -> Iterator[tuple[str, str, re.Pattern, str]]:
    """The bug, the heading and its pattern, for each test that is listed."""
    for file in folder.glob("*.txt"):
        title, *lines = file.read_text(encoding="utf-8").splitlines()
        assert lines[0].startswith((FAILS_WITH, SAYS_FALSELY)), f"{file} does not say how its tests fail"
        for line in filter(None, lines):
            if line.startswith((FAILS_WITH, SAYS_FALSELY)):
                heading, text = line.split(": ", 1)
            else:
                yield title.lstrip("# "), f"{heading}: ", re.compile(text), line


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    marks, config.stash[KNOWN_FALSE] = {}, {}
    for bug, heading, pattern, test in entries(config.rootpath / "tests" / "known_failures"):
        if heading == SAYS_FALSELY:
            config.stash[KNOWN_FALSE].setdefault(test, []).append(pattern)
        else:
            raises = pytest.RaisesExc(AssertionError, match=pattern)
            marks[test] = pytest.mark.xfail(reason=f"known bug: {bug}", raises=raises, strict=True)
    for item in items:
        if item.nodeid in marks and config.option.reseed is None:
            item.add_marker(marks[item.nodeid])
