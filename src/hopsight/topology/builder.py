"""Checks and builds one topology file after another. Beyond reading it, each costs by how much has changed."""

from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from hopsight.base.inputs import BadInput, read_text
from hopsight.topology.check import check_files, read_topology
from hopsight.topology.excerpt import NotLocal, Parsed
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import fabric_of
from hopsight.topology.splice import changed_fabric

UNCHECKED_DATA = BadInput, ValueError, TypeError, LookupError, AttributeError  # what a file's mistakes may raise


class Built(NamedTuple):
    config: str
    parsed: Parsed
    fabric: Fabric


class Builder:
    def __init__(self, config_file: Path | None) -> None:
        self._config_file = config_file
        self._last: Built | None = None
        self.whole_checks = 0

    def build(self, file: Path) -> Fabric:
        """Builds the file as running nodes would. Only the check of a whole file refuses one, by a BadInput with every
        mistake."""
        config, data = read_text(self._config_file) if self._config_file else "", read_topology(file)
        if (last := self._last) and last.config == config:
            with suppress(NotLocal, *UNCHECKED_DATA):
                parsed = Parsed.of(data)
                return self._keep(Built(config, parsed, changed_fabric(last.parsed, last.fabric, parsed)))
        self.whole_checks += 1
        fabric = fabric_of(check_files(file, self._config_file, running=True, read=lambda _: data)[1])
        return self._keep(Built(config, Parsed.of(data), fabric))

    def _keep(self, built: Built) -> Fabric:
        self._last = built
        return built.fabric
