"""The command that prints what a switch has to be told."""

import sys
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import cached_property
from ipaddress import ip_address
from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from urllib.parse import quote

import typer

from hopsight.base.config import Probing
from hopsight.base.drafts import draft_of
from hopsight.base.inputs import BadInput, blaming
from hopsight.cli.gear import PANEL, ConfigFile, TopologyPath, probing_and_topology
from hopsight.topology.systems import System

if TYPE_CHECKING:
    from hopsight.topology.schema import Switch, TopologyFile
    from hopsight.topology.sonic_config import ConfigDb
    from hopsight.topology.switch_setup import Printout, SwitchSetup

app = typer.Typer()

TRAFFIC_CLASSES = [str(number) for number in range(8)]


@dataclass(frozen=True)
class _Printer:
    described: "TopologyFile"
    probing: Probing
    analyzers: str
    usual_system: System | None
    classes: dict[int, int]
    qos_map: str
    running: Path | None
    only_undo: bool

    @cached_property
    def _by_hostname(self) -> dict[str, list[str]]:
        """The switches that a hostname may mean, by their whole names and by those without their domains."""
        names = defaultdict[str, list[str]](list)
        for switch in self.described.switches:
            for form in _forms_of(switch.name):
                names[form].append(switch.name)
        return names

    @cached_property
    def _probers_through(self) -> dict[str, dict[str, str]]:
        from hopsight.topology.rules import probers_through

        return probers_through(self.described)

    def _switches_called(self, hostname: str) -> list[str]:
        return next(filter(None, map(self._by_hostname.get, _forms_of(hostname))), [])

    def system_of(self, switch: "Switch") -> System:
        """The system that names its files. The platform in a SONiC switch's configuration then chooses the make."""
        return switch.os or self.usual_system or "sonic"

    def _sonic_printout(
        self, switch: "Switch", setup: "SwitchSetup", database: "ConfigDb | None", warnings: list[str]
    ) -> "Printout":
        """An undo is the same for every make, and is never refused: it is what mends a switch after a wrong load."""
        from hopsight.topology import sonic, sonic_platforms

        platform, given = database.platform if database else "", switch.os or self.usual_system
        system = sonic_platforms.system_for(platform, None if self.only_undo and platform else given)
        if setup.limit and not (self.only_undo or sonic_platforms.can_police_mirrors(platform)):
            raise BadInput(
                f"switches.{switch.name}.mirror.limit: its platform is {platform}, whose Jericho chip takes no policer"
                " on a mirror, and SONiC restarts if it is given one. Take the limit out"
            )
        if not (platform or given or self.only_undo):
            warnings.append("With no `os` or platform the set-up is for Broadcom, and can restart another make.")
        chips = {"sonic-spectrum": sonic.SPECTRUM_CHIP, "sonic-tofino": sonic.TOFINO_CHIP}
        return sonic.Sonic(setup, chips.get(system, sonic.ANY_CHIP), self.qos_map, database).printout()

    def printout(self, switch: "Switch") -> "Printout":
        from hopsight.topology import eos, sonic
        from hopsight.topology.obstacles import UNCHECKED, obstacles
        from hopsight.topology.switch_setup import bound_ports, queue_warnings, setup_of

        file, warnings, system = self.running, list[str](), self.system_of(switch)
        is_eos = system == "eos"
        if file and file.is_dir():
            file /= _file_name(switch.name) + _suffix(system)
        config = eos.RunningConfig.read(file) if file and is_eos else None
        database = sonic.ConfigDb.read(file) if file and not is_eos else None
        running = config.running if config else database.running(self.qos_map) if database else None
        if running and (called := self._switches_called(running.hostname)) and switch.name not in called:
            raise BadInput(f"{file}: is the configuration of {called[0]}, by its hostname, and not of {switch.name}")
        if running and running.is_for_management(self.analyzers) and not self.only_undo:
            raise BadInput(f"--to: {self.analyzers} is on the management network, where the chip sends no copy")
        ports = bound_ports(switch, eos.DIALECT if is_eos else sonic.DIALECT, running, warnings)
        own = self.described.model_copy(update={"probers": self._probers_through[switch.name]})
        setup = setup_of(switch, ports, own, self.analyzers, self.probing.marks, self.classes)
        found = eos.printout(setup, file) if is_eos else self._sonic_printout(switch, setup, database, warnings)
        if found.needs_undo and not self.only_undo:
            raise BadInput(f"{found.needs_undo}. Run what --undo prints, and save its configuration again")
        present = running.default_classes | running.traffic_classes if running else {}
        warnings += found.warnings + queue_warnings(self.probing, self.classes, present)
        warnings += obstacles(switch, ports, self.described, self.probing, running) if running else [UNCHECKED]
        for name, classes in database.maps_of(ports).items() if database else ():
            if name != self.qos_map:
                warnings += queue_warnings(self.probing, {}, classes, f"--qos-map {name} ")
        return replace(found, warnings=warnings)


@app.command("mirror-config", rich_help_panel=PANEL)
def mirror_config(
    to: Annotated[object, typer.Option(parser=ip_address, metavar="ADDRESS", help="The analyzers', in IPv4 or IPv6.")],
    names: Annotated[list[str] | None, typer.Argument(metavar="[SWITCH]...", help="Several need --out.")] = None,
    every: Annotated[bool, typer.Option("--all", help="Every switch that has a mirror. It needs --out.")] = False,
    out: Annotated[Path | None, typer.Option(help="A folder for each switch's files, with their undo.")] = None,
    system: Annotated[
        System | None,
        typer.Option(
            "--os",
            help="For switches that have no `os`. sonic-spectrum is for NVIDIA's chips.",
            show_default="SONiC, on the platform that --running names",
        ),
    ] = None,
    running: Annotated[
        Path | None,
        typer.Option(help="Its present configuration, to fit in with; or a folder of SWITCH.json, or of SWITCH.cfg."),
    ] = None,
    traffic_class: Annotated[
        list[str] | None,
        typer.Option(metavar="CLASS=N", help="The traffic class that a class's `dscp` has; its mark is put there too."),
    ] = None,
    qos_map: Annotated[str, typer.Option(help="SONiC: the DSCP_TO_TC_MAP that its ports use.")] = "AZURE",
    decap: Annotated[bool, typer.Option("--decap", help="SONiC: print the file for `swssconfig` instead.")] = False,
    undo: Annotated[bool, typer.Option("--undo", help="Print what takes it all off again instead.")] = False,
    config_file: ConfigFile = None,
    topology: TopologyPath = None,
) -> None:
    """Print a switch's mirror session, ACL, decapsulation and queues, for SONiC or Arista EOS. Untested on hardware."""
    from hopsight.topology.check import check_files

    probing, path = probing_and_topology(config_file, topology)
    if path is None:
        raise BadInput("give a topology file, or --config")
    if decap + undo + bool(out) > 1:
        raise BadInput("give one of --decap, --undo and --out; the folder gets every file")
    if bool(names) == every:
        raise BadInput("give a switch's name, or --all")
    if every or len(names or ()) > 1:
        if not out:
            raise BadInput("--out: is needed for several switches")
        if running and not running.is_dir():
            raise BadInput(f"--running: {running} is no folder, and each switch needs its own file")
    if out and running and out.resolve() in (running.resolve(), running.resolve().parent):
        raise BadInput("--out: holds the running configurations, which would be overwritten")
    described, classes = check_files(path, None)[1], _traffic_classes(probing, traffic_class or [])
    printer = _Printer(described, probing, str(to), system, classes, qos_map, running, undo)
    chosen = _chosen(described, path, names or [])
    systems = {switch.name: printer.system_of(switch) for switch in chosen}
    if decap and "eos" in systems.values():
        raise BadInput("--decap: is for SONiC; the commands for EOS include decapsulation")
    printouts = _print_each(printer, chosen)
    _warn(printouts)
    if out:
        _write(out, systems, printouts)
        return
    (only,) = printouts.values()
    if only.decapsulation and not (decap or undo):
        print("This is for `config load`, and then `config save`. For decapsulation, add --decap.", file=sys.stderr)
    print(only.undo if undo else only.decapsulation if decap else only.config)


def _forms_of(hostname: str) -> tuple[str, str]:
    return hostname.casefold(), hostname.casefold().partition(".")[0]


def _chosen(described: "TopologyFile", path: Path, names: list[str]) -> list["Switch"]:
    """The named switches; without `names`, all that have a mirror."""
    from hopsight.topology.watchable import some

    switches = {switch.name: switch for switch in described.switches}
    for name in names:
        if name not in switches:
            raise BadInput(f"{path}: switches: has no {name}")
        if switches[name].mirror is None:
            raise BadInput(f"{path}: switches.{name}.mirror: is null, so it has no session")
    if not names and (unmirrored := [name for name, switch in switches.items() if switch.mirror is None]):
        print(f"left out: {some(unmirrored)}: `mirror` is null", file=sys.stderr)
    return [switches[name] for name in names or switches if switches[name].mirror]


def _print_each(printer: _Printer, switches: list["Switch"]) -> dict[str, "Printout"]:
    """Every switch's printout, or none at all. The BadInput has a line for each switch that cannot be printed."""
    printouts, problems = {}, []
    for switch in switches:
        try:
            printouts[switch.name] = printer.printout(switch)
        except BadInput as error:
            problems.append(str(error) if switch.name in str(error) else f"{switch.name}: {error}")
    if problems:
        raise BadInput("\n".join(problems))
    return printouts


def _warn(printouts: dict[str, "Printout"]) -> None:
    from hopsight.topology.watchable import some

    concerned = defaultdict[str, list[str]](list)
    for name, printout in printouts.items():
        for warning in printout.warnings:
            concerned[warning].append(name)
    print("Untested on hardware: review this before you load it.", file=sys.stderr)
    for warning, names in concerned.items():
        print(f"{some(names)}: {warning}", file=sys.stderr)


def _suffix(system: System) -> str:
    return ".cfg" if system == "eos" else ".json"


def _write(folder: Path, systems: dict[str, System], printouts: dict[str, "Printout"]) -> None:
    """Writes every switch's files. No file takes its place until all have been written, so a disk that fills leaves the
    folder as it was."""
    with blaming(str(folder)):
        folder.mkdir(parents=True, exist_ok=True)
        with ExitStack() as drafts:
            for name, printout in printouts.items():
                own, undo = _suffix(systems[name]), ".undo.cfg" if systems[name] == "eos" else ".undo.sh"
                files = {own: printout.config, ".decap.json": printout.decapsulation, undo: printout.undo}
                for suffix, text in files.items():
                    if text:
                        file = folder / (_file_name(name) + suffix)
                        drafts.enter_context(draft_of(file, like=file)).write_text(f"{text}\n", encoding="utf-8")
    print(f"{folder}: has the files of {len(printouts)} {'switch' if len(printouts) == 1 else 'switches'}")


def _file_name(switch: str) -> str:
    """A switch's name, quoted as the name of a file. A switch's name is any text, and may have a slash."""
    return quote(switch, safe=" ")


def _traffic_classes(probing: Probing, given: list[str]) -> dict[int, int]:
    """The traffic class of each mark. None is guessed: only the switch knows where it puts a class's own DSCP."""
    classes = {}
    for label, _, number in (pair.rpartition("=") for pair in given):
        if label not in probing.classes or number not in TRAFFIC_CLASSES:
            raise BadInput(f"--traffic-class: expected {' or '.join(f'{c}=N' for c in probing.classes)}, N from 0 to 7")
        classes[probing.classes[label].mark] = int(number)
    return classes
