"""An operator's word that a store's disk is gone for good, kept on the disks of the stores that are left."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.ledger.disk import hand_over, names_in, sync, unless_unreadable

_PREFIX = "gone."


def give_up(config: Config, lost: str) -> list[str]:
    """Tells the stores on this machine, and returns their names. One is enough: guards tell each other."""
    if lost not in config.stores:
        raise BadInput(f"stores: there is no {lost}")
    told = [name for name in config.stores if name != lost and (config.state_dir / name).is_dir()]
    if not told:
        raise BadInput(f"{config.state_dir}: state_dir: no other store keeps its disk on this machine")
    for name in told:
        (mark := config.state_dir / name / f"{_PREFIX}{lost}").touch()
        hand_over(mark)
        sync(config.state_dir / name)
    return told


def given_up_in(folder: Path) -> list[str]:
    return sorted(when_given_up(folder))


def when_given_up(folder: Path) -> dict[str, int]:
    """When each store was given up, only to tell whether the operator has said it again. A damaged mark could never be
    taken back, so it is none."""
    times = {}
    with unless_unreadable():
        for mark in sorted(name for name in names_in(folder) if name.startswith(_PREFIX)):
            with suppress(FileNotFoundError), unless_unreadable():
                times[mark.removeprefix(_PREFIX)] = (folder / mark).stat().st_mtime_ns
    return times


def take_back(folder: Path, names: Iterable[str]) -> None:
    """Removes the marks of stores that hold the ledger again, or are about to: their new disks matter."""
    for name in set(names).intersection(given_up_in(folder)):
        (folder / f"{_PREFIX}{name}").unlink(missing_ok=True)
        sync(folder)
