import pytest

from hopsight.base.records import Notice
from hopsight.cli import display


def test_a_printed_notice_names_its_switch(monkeypatch: pytest.MonkeyPatch) -> None:
    """A notice's text says only `its`, and some notices are to be treated as faults."""
    said: list[object] = []
    monkeypatch.setattr(display, "say", lambda *parts: said.extend(parts))
    display.show_notice(Notice(kind="ambiguous_loss", switch="leaf-1-0", text="probes are lost on its links"))
    assert "leaf-1-0" in " ".join(map(str, said))
