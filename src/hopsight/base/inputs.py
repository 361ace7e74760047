"""Reading files that people write, and saying in one line what is wrong with them."""

import json
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, ClassVar, TypeVar

import yaml
from pydantic import BaseModel, ConfigDict, ValidationError

Model = TypeVar("Model", bound=BaseModel)

SYNTAX_CURE = "Look at the brackets, commas and indentation, here and just above"
TWICE = "is given twice, and only one could count. Join the two, or rename one"


class BadInput(Exception):
    """The message has a line for each mistake, with the file and the field. Commands exit 2 on it."""


class Strict(BaseModel):
    """A misspelt field is an error, not a silent default."""

    model_config = ConfigDict(extra="forbid")


class Named(Strict):
    """A model full of people's names for things, which may look like numbers. So its YAML is read as text."""


class _KeyTwice(Exception):
    """The message begins with what follows the file's name."""


class _Loader(yaml.SafeLoader):
    """Refuses a repeated key. YAML and JSON keep the last, so a second `probing:` would silently undo the first."""

    def compose_mapping_node(self, anchor: Any) -> yaml.MappingNode:
        node, seen = super().compose_mapping_node(anchor), set()
        for key in (key for key, _ in node.value if isinstance(key, yaml.ScalarNode)):
            if key.value in seen:
                raise _KeyTwice(f"{key.start_mark.line + 1}: {key.value}")
            seen.add(key.value)
        return node


class _TextLoader(_Loader):
    """Every value but `null` stays as it was typed. YAML would make numbers of `0102` and `1.10`, and False of `no`."""

    yaml_implicit_resolvers: ClassVar = {  # type: ignore[misc]
        first: [(tag, pattern) for tag, pattern in resolvers if tag.endswith((":null", ":merge"))]
        for first, resolvers in _Loader.yaml_implicit_resolvers.items()
    }


def _json_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
    if len(found := dict(pairs)) < len(pairs):
        raise _KeyTwice(f" {Counter(key for key, _ in pairs).most_common(1)[0][0]}")
    return found


def read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise BadInput(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise BadInput(f"{path}: is not UTF-8, at byte {error.start}. Save it as UTF-8") from error


def read_data(path: Path, as_text: bool = False) -> object:
    """Reads YAML, or JSON if the name says so."""
    try:
        text = read_text(path)
        if path.suffix.lower() == ".json":
            return json.loads(text, object_pairs_hook=_json_object)
        return yaml.load(text, _TextLoader if as_text else _Loader)
    except _KeyTwice as error:
        raise BadInput(f"{path}:{error} {TWICE}") from error
    except RecursionError as error:
        raise BadInput(f"{path}: it is nested too deeply") from error
    except (AttributeError, LookupError) as error:  # as PyYAML refuses `!!bool x`
        raise BadInput(f"{path}: a value is not of the kind that its `!!` tag says") from error
    except json.JSONDecodeError as error:
        raise BadInput(f"{path}:{error.lineno}: {error.msg}. {SYNTAX_CURE}") from error
    except (ValueError, yaml.YAMLError) as error:
        if isinstance(error, yaml.MarkedYAMLError) and error.problem_mark:
            raise BadInput(f"{path}:{error.problem_mark.line + 1}: {error.problem}. {SYNTAX_CURE}") from error
        raise BadInput(f"{path}: {' '.join(str(error).split())}") from error


def read_model(path: Path, model: type[Model]) -> Model:
    return validate(read_data(path, issubclass(model, Named)), model, str(path))


def validate(data: object, model: type[Model], source: str, folder: Path | None = None) -> Model:
    """The model's validators get `folder` as their context, for relative paths."""
    try:
        return model.model_validate(data, context=folder)
    except ValidationError as error:
        first = error.errors()[0]
        field = ".".join(map(str, first["loc"]))
        problem = first["msg"].removeprefix("Value error, ")
        raise BadInput(": ".join(filter(None, (source, field, problem)))) from error


@contextmanager
def blaming(field: str) -> Iterator[None]:
    """What the operating system refuses is put down to this field of the configuration."""
    try:
        yield
    except OSError as error:
        raise BadInput(f"{field}: {error.strerror or error}") from error
