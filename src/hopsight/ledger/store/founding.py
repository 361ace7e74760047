"""The operator's word that this is a cluster's very first start. Empty disks alone could as well be lost ones."""

from collections.abc import Iterable

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.ledger.store.disks import Disks


def allow_first_start(config: Config, names: Iterable[str]) -> None:
    """One store is enough: guards tell each other. It has no effect unless every store's disk is empty."""
    for name in names:
        disks = disks_of(config, name)
        if not disks.newest().is_blank:
            raise BadInput(f"{disks.folder}: {name} has a ledger already")
        disks.allow_first_start()


def disks_of(config: Config, name: str) -> Disks:
    if name not in config.stores:
        raise BadInput(f"stores: there is no {name}")
    return Disks(config.state_dir / name)
