"""Putting an imported topology in the place of the one that a cluster is running on."""

import os
from collections import Counter
from pathlib import Path

import yaml
from pydantic import RootModel

from hopsight.base.drafts import draft_of
from hopsight.base.inputs import BadInput, blaming, read_model
from hopsight.topology.schema import TopologyFile

MOST_REMOVED = 0.1
FABRIC_CABLES, HOST_CABLES = "cables between switches", "cables to hosts and probers"

Part = tuple[str, ...]  # a device's name; or a cable's two ends, and its number among the cables between them
Parts = dict[str, set[Part]]  # by kind


def replace_topology(path: Path, new: TopologyFile, allow_removals: bool) -> bool:
    """Whether the file had to change. An inventory that has lost much is likelier to be broken than right.

    One that is being emptied loses a little in each round, so what has gone is kept count of in a file beside it.
    """
    record = path.with_name(f"{path.name}.removed.json")
    with blaming(str(path)):
        old = read_model(path, TopologyFile) if path.exists() else None
        earlier = read_model(record, RootModel[Parts]).root if old and not allow_removals and record.exists() else {}
        removed = _removed(path, old, new, earlier) if old and not allow_removals else {}
        if removed and removed != earlier:
            _write(record, RootModel[Parts](removed).model_dump_json(), like=path)
        if is_changed := not old or old.model_dump() != new.model_dump():
            _write(path, _text(new, path.suffix), like=path)
        if not removed:
            record.unlink(missing_ok=True)
    return is_changed


def _removed(path: Path, old: TopologyFile, new: TopologyFile, earlier: Parts) -> Parts:
    """All that has gone since a person last allowed removals, and has not come back."""
    before_links, links = _probers_links(old), _probers_links(new)
    if changed := (links - before_links) | {link for link in before_links if link[0] not in new.probers}:
        raise BadInput(
            f"{path}: is unchanged, since a prober would go or gain a link, such as {' to '.join(min(changed))}."
            " If that is right, change the configuration to suit, and import once with --allow-removals"
        )
    pods = {switch.name: switch.pod for switch in new.switches}
    former = {switch.pod for switch in old.switches if switch.name in pods} - {"", *pods.values()}
    if former:
        raise BadInput(
            f"{path}: is unchanged, since the pod {min(former)} would get another name, and a rule on probing for it"
            " would no longer hold. Pause probing if it has one, import once with --allow-removals, and give it anew"
        )
    kept, removed = _parts(new), {}
    devices = {*new.hosts, *new.probers, *(switch.name for switch in new.switches)}
    for what, before in _parts(old).items():
        before |= earlier.get(what, set())
        gone = before - kept[what]
        if gone:
            removed[what] = gone
        if what in (FABRIC_CABLES, HOST_CABLES):  # those of a device that goes are counted as that device
            gone = {cable for cable in gone if devices.issuperset(cable[:2])}
        if len(gone) > max(1, MOST_REMOVED * len(before)):
            already = len(gone & earlier.get(what, set()))
            raise BadInput(
                f"{path}: is unchanged, since {len(gone)} of its {len(before)} {what} would go"
                + f" ({already} of them went in earlier imports)" * (already > 0)
                + f", such as {' to '.join(min(gone)[:2])}. If that is right, import once with --allow-removals"
            )
    return removed


def _probers_links(described: TopologyFile) -> set[Part]:
    """The probers' links. The configuration names these too, and the nodes refuse a topology that does not suit it."""
    return {(peer, switch.name) for switch in described.switches for peer in switch.ports if peer in described.probers}


def _parts(described: TopologyFile) -> Parts:
    """What a topology has of each kind, with the two kinds of cable apart. The cables to hosts are so many that every
    cable between switches could hide in a tenth of them."""
    switches = {switch.name for switch in described.switches}
    parts: Parts = {"switches": {(name,) for name in switches}, "hosts": {(name,) for name in described.hosts}}
    parts |= {FABRIC_CABLES: set(), HOST_CABLES: set()}
    for switch in described.switches:
        for peer, count in Counter(switch.ports).items():
            if peer not in switches or switch.name < peer:
                cables = parts[FABRIC_CABLES if peer in switches else HOST_CABLES]
                cables.update((switch.name, peer, str(number)) for number in range(count))
    return parts


def _text(described: TopologyFile, suffix: str) -> str:
    if suffix.lower() == ".json":
        return described.model_dump_json(exclude_unset=True)
    return yaml.safe_dump(described.model_dump(exclude_unset=True), sort_keys=False, default_flow_style=None)


def _write(path: Path, text: str, like: Path) -> None:
    """Replaces the file in one step. A node that starts meanwhile, or after a power cut, must find one whole file or
    the other."""
    with draft_of(path, like) as draft, draft.open("w", encoding="utf-8") as file:
        file.write(text)
        file.flush()
        os.fsync(file.fileno())
