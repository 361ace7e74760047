"""The operator's word that this is a cluster's very first start. Empty disks alone could as well be lost ones."""

from collections.abc import Iterable

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.ledger.store.disks import Disks


def allow_first_start(config: Config, names: Iterable[str]) -> None:
    """Lets those stores found a new ledger. One store is enough: guards tell each other. It has no effect unless every
    store's disk is empty."""
    for name in names:
        disks = disks_of(config, name)
        if not disks.newest().is_blank:
            raise BadInput(f"{disks.folder}: {name} has a ledger already")
        disks.allow_first_start()


def require_chosen_port(config: Config) -> None:
    """Refuses a new cluster on real interfaces whose file names no port. A cluster whose file names no port keeps the
    old one, which its hosts' firewalls let in. A new one must not."""
    if "port" not in config.probing.model_fields_set and any(prober.uplinks for prober in config.probers.values()):
        raise BadInput(
            f"{config.path}: probing.port: is needed for a new cluster. Give one below 32768 that is closed on every"
            f" host, such as 29011; or {config.probing.port}, if the hosts have reserved that"
        )


def disks_of(config: Config, name: str) -> Disks:
    if name not in config.stores:
        raise BadInput(f"stores: there is no {name}")
    return Disks(config.state_dir / name)
