"""A machine's topology file as it was last built, since at 12,000 switches building it is most of a node's start.

It is kept under a digest of the file and of the code that builds it, so it is never out of date. It may be deleted.
"""

import hashlib
import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from hopsight import topology
from hopsight.base.config import Config
from hopsight.ledger import topologies
from hopsight.ledger.etcd.calls import LedgerUnavailable
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import load_fabric
from hopsight.topology.reload import TopologyWatch

KEPT = 2  # so that a rollback is quick too
LEAST_BYTES = 256 << 10  # chosen: a shorter file is built at once
FOLDER = ".topologies"  # no node's name begins with a dot


def _place_of(config: Config) -> Path | None:
    """The cache's path for the topology file as it is now. None if that is short, or cannot be read."""
    try:
        text = config.topology.read_bytes()
    except OSError:
        return None
    if len(text) < LEAST_BYTES:
        return None
    digest = hashlib.sha256(config.topology.suffix.encode() + text)
    for source in sorted(Path(topology.__file__).parent.glob("*.py")):
        digest.update(source.read_bytes())
    return config.state_dir / FOLDER / digest.hexdigest()


def _keep(config: Config, place: Path | None, fabric: Fabric) -> None:
    """Saves a built topology for the next start. `place` is from before the file was read. A machine that cannot write
    there only starts more slowly."""
    if not place or place != _place_of(config):
        return
    with suppress(OSError):
        place.parent.mkdir(parents=True, exist_ok=True)
        (draft := place.with_suffix(f".{os.getpid()}")).write_bytes(topologies.encode(fabric))
        draft.replace(place)
        for old in sorted(place.parent.iterdir(), key=lambda file: -file.stat().st_mtime)[KEPT:]:
            if not old.name.startswith(place.name):
                old.unlink()


def keeper(config: Config) -> Callable[[Fabric], None]:
    """A function that caches what is built from the file. Get it just before the file is read."""
    return partial(_keep, config, _place_of(config))


def load(config: Config) -> Fabric:
    """Raises BadInput."""
    if place := _place_of(config):
        with suppress(OSError, LedgerUnavailable):  # the latter if it is damaged
            return topologies.decode(place.read_bytes())
    _keep(config, place, fabric := load_fabric(config.topology))
    return fabric


class CachedTopology(TopologyWatch):
    def _load(self) -> tuple[Fabric, float]:
        return load(self._config), self._config.topology.stat().st_mtime
