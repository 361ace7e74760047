"""Putting an imported topology in the place of the one that a cluster is running on."""

import os
import stat
from contextlib import suppress
from pathlib import Path

import yaml

from hopsight.inputs import BadInput, blaming, read_model
from hopsight.topology.schema import TopologyFile

MOST_REMOVED = 0.1


def replace_topology(path: Path, new: TopologyFile, allow_removals: bool) -> bool:
    """Whether the file had to change. An inventory that has lost much is likelier to be broken than right."""
    if path.exists():
        old = read_model(path, TopologyFile)
        if old.model_dump() == new.model_dump():
            return False
        for what, before, after in (("switches", _names(old), _names(new)), ("hosts", {*old.hosts}, {*new.hosts})):
            if len(gone := before - after) > max(1, MOST_REMOVED * len(before)) and not allow_removals:
                raise BadInput(
                    f"{path}: is unchanged, since {len(gone)} of its {len(before)} {what} would go, such as "
                    f"{min(gone)}. If that is right, import once with --allow-removals"
                )
    if path.suffix == ".json":
        text = new.model_dump_json(exclude_unset=True)
    else:
        text = yaml.safe_dump(new.model_dump(exclude_unset=True), sort_keys=False, default_flow_style=None)
    # A node that starts meanwhile, or after a power cut, must find one whole file or the other.
    target = path.resolve()
    draft = target.with_name(f".{target.name}.{os.getpid()}")
    with blaming(str(path)):
        with draft.open("w") as file:
            file.write(text)
            file.flush()
            if target.exists():  # the nodes may run as another user
                old_file = target.stat()
                with suppress(PermissionError):
                    os.fchown(file.fileno(), old_file.st_uid, old_file.st_gid)
                os.fchmod(file.fileno(), stat.S_IMODE(old_file.st_mode))
            os.fsync(file.fileno())
        draft.replace(target)
    return True


def _names(described: TopologyFile) -> set[str]:
    return {switch.name for switch in described.switches}
