"""A pytest plugin: the tests of open bugs are expected to fail, each for its own reason.

`tests/known_failures/` has a file for each open bug:

    # ID: what is wrong.
    fails with: a regular expression that the failed assertion's message matches
    tests/path.py::test_name

Such a test fails the suite if it passes, or if it fails in any other way. So the list stays true, and hides nothing.
"""

import re
from pathlib import Path

import pytest

FAILS_WITH = "fails with: "


def assert_none(problems: list[tuple[str, str]]) -> None:
    """The message begins with every check that failed, so that a pattern can allow just those."""
    checks = ", ".join(sorted({check for check, _ in problems}))
    assert not problems, "\n".join([f"failed {checks}.", *map(str, problems)])


def expected_failures(folder: Path) -> dict[str, pytest.MarkDecorator]:
    marks = {}
    for file in folder.glob("*.txt"):
        title, *lines = file.read_text(encoding="utf-8").splitlines()
        assert lines[0].startswith(FAILS_WITH), f"{file} does not say how its tests fail"
        for line in filter(None, lines):
            if line.startswith(FAILS_WITH):
                pattern = re.compile(line.removeprefix(FAILS_WITH))
            else:
                raises = pytest.RaisesExc(AssertionError, match=pattern)
                marks[line] = pytest.mark.xfail(reason=f"known bug: {title.lstrip('# ')}", raises=raises, strict=True)
    return marks


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    marks = expected_failures(config.rootpath / "tests" / "known_failures")
    for item in items:
        if item.nodeid in marks and config.option.reseed is None:
            item.add_marker(marks[item.nodeid])
