"""Everything that is wrong with a file that a person wrote: where it is, and what would likely cure it."""

import difflib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import yaml
from pydantic import BaseModel, ValidationError

Place = tuple[str | int, ...]  # keys and list positions, from the top of the file

LOADER = getattr(yaml, "CSafeLoader", yaml.SafeLoader)
KINDS = {
    "string_type": "Put it in quotes",
    "list_type": "Write it as a list: [first, second]",
    "dict_type": "Write it as `name: value` pairs",
    "model_type": "Write it as `field: value` pairs",
    "too_short": "Add one",
}


@dataclass(frozen=True)
class Mistake:
    place: Place
    problem: str
    cure: str = ""


def did_you_mean(word: str, known: Iterable[str]) -> str:
    """A cure for a slip of the keyboard, or nothing."""
    return "".join(f"Did you mean {near}?" for near in difflib.get_close_matches(word, list(known), 1, 0.75))


def schema_mistakes(data: object, model: type[BaseModel]) -> Iterator[Mistake]:
    try:
        model.model_validate(data)
    except ValidationError as refusal:
        errors = refusal.errors()
    else:
        return
    schema = model.model_json_schema()
    fields = {name for part in (schema, *schema.get("$defs", {}).values()) for name in part.get("properties", ())}
    for error in errors:
        place, problem = error["loc"], error["msg"].removeprefix("Value error, ")
        if error["type"] == "extra_forbidden":
            cure = did_you_mean(str(place[-1]), fields - {place[-1]})
            yield Mistake(place, "there is no such field", cure or "Remove it")
        elif error["type"] == "missing":
            yield Mistake(place, "it is missing", f"Add `{place[-1]}:`")
        elif place[-1:] == ("mac",):
            yield Mistake(place, "not a MAC address", 'Write six pairs of hex digits, in quotes: "02:00:0a:01:00:01"')
        else:
            yield Mistake(place, problem, KINDS.get(error["type"], ""))


class Source:
    """A YAML or JSON file, for the lines of things in it. It is parsed for that only if there is a mistake to show."""

    def __init__(self, path: Path) -> None:
        self.path = path

    @cached_property
    def _top(self) -> yaml.Node | None:
        try:
            # JSON is YAML, but for tabs between its tokens.
            return yaml.compose(self.path.read_text(encoding="utf-8-sig").replace("\t", " "), LOADER)
        except (OSError, ValueError, yaml.YAMLError):
            return None

    def report(self, mistakes: Iterable[Mistake]) -> list[str]:
        """A line for each mistake, in the order of the file: `file:line: field: problem. Cure`."""
        lines = []
        for mistake in mistakes:
            line, field = self._find(mistake.place)
            where = f"{self.path}:{line}" if line else str(self.path)
            words = ". ".join(filter(None, (mistake.problem, mistake.cure)))
            lines.append((line, ": ".join(filter(None, (where, field, words)))))
        return [text for _, text in sorted(lines, key=lambda pair: pair[0])]

    def _find(self, place: Place) -> tuple[int, str]:
        """The line of the place, or of the nearest thing around it; and the field, with list entries by name."""
        node, field = self._top, []
        line = node.start_mark.line + 1 if node else 0
        for step in place:
            start, node = _entry(node, step)
            line = start.start_mark.line + 1 if start else line
            name = _entry(node, "name")[1] if isinstance(step, int) else None
            if not (isinstance(step, int) and isinstance(node, yaml.ScalarNode)):
                field.append(name.value if isinstance(name, yaml.ScalarNode) else str(step))
        return line, ".".join(field)


def _entry(node: yaml.Node | None, step: str | int) -> tuple[Any, yaml.Node | None]:
    """Where an entry of a mapping or a list starts, and its value."""
    if isinstance(node, yaml.MappingNode):
        return next((pair for pair in node.value if pair[0].value == str(step)), (None, None))
    if isinstance(node, yaml.SequenceNode) and isinstance(step, int) and step < len(node.value):
        return node.value[step], node.value[step]
    return None, None
