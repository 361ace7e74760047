from collections.abc import Iterator
from typing import Any

import typer
from typer.testing import CliRunner

from hopsight.cli.main import app


def commands(command: Any, *words: str) -> Iterator[tuple[str, ...]]:
    yield words
    for name, inner in getattr(command, "commands", {}).items():
        yield from commands(inner, *words, name)


def test_every_command_has_its_help() -> None:
    every = commands(typer.main.get_command(app))
    assert [words for words in every if CliRunner().invoke(app, [*words, "--help"]).exit_code] == []
