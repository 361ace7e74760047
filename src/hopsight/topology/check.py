"""`hopsight check`: every mistake in a topology and its configuration, in one go."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, get_type_hints

from pydantic import TypeAdapter, ValidationError

from hopsight.base.config import (
    NODES,
    Analyzer,
    Api,
    Config,
    Prober,
    Service,
    Store,
    load_config,
    services_of,
    split_address,
)
from hopsight.base.inputs import BadInput, read_data
from hopsight.base.mistakes import Mistake, Place, Source, did_you_mean, schema_mistakes
from hopsight.topology.dual_stack import Address, nic_addresses, one_address
from hopsight.topology.rules import mistakes_in
from hopsight.topology.schema import Switch, TopologyFile
from hopsight.topology.watchable import watchable

KINDS = get_type_hints(Switch) | {"address": Address}
FIELDS = {name: TypeAdapter(KINDS[name]) for name in Switch.model_fields}


def read_topology(path: Path) -> object:
    """The file's data, unchecked."""
    return read_data(path, as_text=True)


def check_files(
    topology: Path | None,
    config_file: Path | None,
    running: bool = False,
    read: Callable[[Path], object] = read_topology,
) -> tuple[Path, TopologyFile]:
    """Checks `topology`, by default the configuration's. The BadInput has a line for each mistake.

    Nodes that are `running` must take up what one that starts would, or it would be left alone on the new topology.
    """
    lines: list[str] = []
    config = None
    if config_file:
        try:
            data = read_data(config_file)
            lines += Source(config_file).report(schema_mistakes(data, Config))
            if not topology and isinstance(data, dict) and isinstance(data.get("topology"), str):
                topology = config_file.resolve().parent / data["topology"]
            config = None if lines else load_config(config_file)
            lines += Source(config_file).report(_shared_ports(config) if config else ())
        except BadInput as error:
            lines.append(str(error))
    if topology is None:
        raise BadInput("\n".join(lines) or "give a topology file, or --config")
    try:
        described, mistakes = _check_topology(read(topology))
    except BadInput as error:
        raise BadInput("\n".join([*lines, str(error)])) from error
    if config and config_file and described:
        if running and (left := {name: own for name, own in config.probers.items() if name in described.probers}):
            config.probers, switches = left, {switch.name for switch in described.switches}
            for own in left.values():
                own.uplinks = {top: name for top, name in own.uplinks.items() if top in switches} or own.uplinks
        lines += Source(config_file).report(_misfits(config, described if mistakes else watchable(described).clos))
    lines += Source(topology).report(mistakes)
    if lines or not described:
        raise BadInput("\n".join(lines))
    return topology, described


def _check_topology(data: object) -> tuple[TopologyFile | None, list[Mistake]]:
    mistakes = []
    try:
        described: TopologyFile | None = TopologyFile.model_validate(data)
    except ValidationError:
        described, mistakes = _salvage(data), list(schema_mistakes(data, TopologyFile))
    if described:
        told = {mistake.place for mistake in mistakes}
        mistakes += [m for m in mistakes_in(described) if told.isdisjoint((m.place, m.place[:-1]))]
    return described, mistakes


def _salvage(data: Any) -> TopologyFile | None:
    """The wiring of a file that has fields amiss, so that its rules need not wait for those to be mended.
    None if a name or a list of ports is unreadable, since all that the rules then said would be about that."""
    try:
        switches = [_salvage_switch(fields) for fields in data["switches"]]
        hosts = {str(host): nic_addresses(_as_text(nics)) for host, nics in data.get("hosts", {}).items()}
        probers = {str(name): one_address(_as_text(address)) for name, address in data["probers"].items()}
    except (AttributeError, KeyError, TypeError, ValueError):
        return None
    return TopologyFile.model_construct(switches=switches, hosts=hosts, probers=probers)


def _as_text(value: object) -> Any:
    return [*map(_as_text, value)] if isinstance(value, list) else str(value)


def _salvage_switch(fields: dict[str, Any]) -> Switch:
    sound: dict[str, Any] = {}
    for name in fields.keys() & FIELDS.keys():
        try:
            sound[name] = FIELDS[name].validate_python(fields[name])
        except ValidationError:
            continue
    needed = {"name": sound["name"], "ports": sound["ports"], "address": "", "mac": "", "mirror": None}
    return Switch.model_construct(**needed | sound)


def _shared_ports(config: Config) -> Iterator[Mistake]:
    owners: dict[tuple[str, str, str], Place] = {}
    is_spread = any(service.is_exposed for service in config.services().values())
    for section in NODES:
        for name, node in getattr(config, section).items():
            if isinstance(node, Api) and not _names_its_machine(node.http, is_spread):
                continue
            for field, protocol, machine, address in _ports_of(node):
                place = section, name, field
                if (owner := owners.setdefault((protocol, machine, address), place)) != place:
                    problem = f"{protocol} port {address} is taken by {'.'.join(map(str, owner))}"
                    yield Mistake(place, problem, "Give each its own")


def _names_its_machine(http: Service, is_spread: bool) -> bool:
    """Whether an api node's address shows which machine it is on. No node calls an api node, so its address may be a
    load balancer's, 0.0.0.0, or one for a proxy beside it."""
    return not http.advertise and http.reach == http.local and (http.is_exposed or not is_spread)


def _ports_of(node: Prober | Analyzer | Store | Api) -> Iterator[tuple[str, str, str, str]]:
    """Each port of a node, with its protocol and machine. A machine is known by the address at which it is reached,
    since many may listen on 0.0.0.0 or an anycast one."""
    services = services_of(node)
    for field, service in services.items():
        yield field, "TCP", split_address(service.reach)[0], service.reach
    for field in ("replies", "capture", "health"):
        if address := getattr(node, field, None):
            yield field, "UDP", split_address(services["mailbox"].reach)[0], address


def _misfits(config: Config, described: TopologyFile) -> Iterator[Mistake]:
    for name, prober in config.probers.items():
        linked = [switch.name for switch in described.switches if name in switch.ports]
        if name not in described.probers:
            cure = did_you_mean(name, described.probers) or "Add it to the topology's `probers`"
            yield Mistake(("probers", name), f"the topology has no prober {name}", cure)
        elif prober.uplinks and set(prober.uplinks) != set(linked):
            cure = f"Give an interface for each of {', '.join(linked)}, and no other"
            yield Mistake(("probers", name, "uplinks"), "they are not the switches that it links to", cure)
