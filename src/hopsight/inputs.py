"""Reading files that people write, and saying in one line what is wrong with them."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import yaml
from pydantic import BaseModel, ConfigDict, ValidationError

Model = TypeVar("Model", bound=BaseModel)


class BadInput(Exception):
    """The message is one line that names the file and the field. Commands exit 2 on it."""


class Strict(BaseModel):
    """A misspelt field is an error, not a silent default."""

    model_config = ConfigDict(extra="forbid")


def read_model(path: Path, model: type[Model]) -> Model:
    """Reads YAML, or JSON if the name says so."""
    try:
        text = path.read_text()
        data = json.loads(text) if path.suffix == ".json" else yaml.safe_load(text)
    except OSError as error:
        raise BadInput(f"{path}: {error.strerror}") from error
    except (ValueError, yaml.YAMLError) as error:
        raise BadInput(f"{path}: {' '.join(str(error).split())}") from error
    return validate(data, model, str(path))


def validate(data: object, model: type[Model], source: str) -> Model:
    try:
        return model.model_validate(data)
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
