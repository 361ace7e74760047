"""The command that prints what a switch has to be told."""

import json
import re
import sys
from enum import StrEnum
from functools import partial
from ipaddress import IPv4Address
from typing import Annotated

import typer

from hopsight.base.config import Probing
from hopsight.base.inputs import BadInput
from hopsight.cli.gear import PANEL, ConfigFile, TopologyPath, probing_and_topology
from hopsight.cli.queries import SwitchName

app = typer.Typer()

TRAFFIC_CLASSES = [str(number) for number in range(8)]
INTERFACE = re.compile(r"[A-Za-z0-9_./:-]+")  # a space or a new line would begin another word, or command
warn = partial(print, file=sys.stderr)


class System(StrEnum):
    sonic = "sonic"
    sonic_spectrum = "sonic-spectrum"
    eos = "eos"


@app.command("mirror-config", rich_help_panel=PANEL)
def mirror_config(
    name: SwitchName,
    to: Annotated[IPv4Address, typer.Option(parser=IPv4Address, metavar="ADDRESS", help="The analyzers' address.")],
    system: Annotated[System, typer.Option("--os", help="sonic-spectrum is for NVIDIA's chips.")] = System.sonic,
    traffic_class: Annotated[
        list[str] | None,
        typer.Option(metavar="CLASS=N", help="The traffic class that a class's `dscp` has; its mark is put there too."),
    ] = None,
    qos_map: Annotated[str, typer.Option(help="SONiC: the DSCP_TO_TC_MAP that its ports use.")] = "AZURE",
    decap: Annotated[bool, typer.Option("--decap", help="SONiC: print the file for `swssconfig` instead.")] = False,
    config_file: ConfigFile = None,
    topology: TopologyPath = None,
) -> None:
    """Print a switch's mirror session, ACL, decapsulation and queues, for SONiC or Arista EOS. Untested on hardware."""
    from hopsight.topology import eos, sonic
    from hopsight.topology.check import check_files
    from hopsight.topology.switch_setup import setup_of

    probing, path = probing_and_topology(config_file, topology)
    if path is None:
        raise BadInput("give a topology file, or --config")
    if decap and system == System.eos:
        raise BadInput("--decap: is for SONiC; the commands for EOS include decapsulation")
    described, classes = check_files(path, None)[1], _traffic_classes(probing, traffic_class or [])
    switch = next((switch for switch in described.switches if switch.name == name), None)
    if switch is None:
        raise BadInput(f"{path}: switches: has no {name}")
    if switch.mirror is None:
        raise BadInput(f"{path}: switches.{name}.mirror: is null, so it has no session")
    for peer, interface in zip(switch.ports, switch.interfaces, strict=False):
        if not INTERFACE.fullmatch(interface):
            raise BadInput(f"{path}: switches.{name}.interfaces: {interface!r} is no name for the port to {peer}")
    warn("Untested on hardware: review this before you load it.")
    if not switch.interfaces:
        switch.interfaces = [f"Ethernet{n + 1 if system == System.eos else 4 * n}" for n in range(len(switch.ports))]
        warn(f"{name} has no `interfaces` in the topology, so {', '.join(switch.interfaces[:2])}, … are a guess.")
    setup = setup_of(switch, described, str(to), probing.marks, classes)
    if decap:
        print(json.dumps(sonic.decapsulation(setup), indent=2))
        return
    if system != System.sonic and setup.erspan != 1:
        warn(f"Such a switch does not number its copies: give {name} `erspan: 1` in the topology.")
    for label, traffic in probing.classes.items():
        if traffic.mark not in classes:
            warn(f"DSCP {traffic.mark} must share a queue with DSCP {traffic.dscp}: give --traffic-class {label}=N.")
    if system == System.eos:
        print("\n".join(eos.commands(setup)))
    else:
        warn("This is for `config load`. Decapsulation is a second file: add --decap.")
        print(json.dumps(sonic.config_db(setup, qos_map, system == System.sonic_spectrum), indent=2))


def _traffic_classes(probing: Probing, given: list[str]) -> dict[int, int]:
    """By mark. None is guessed: only the switch knows where it puts a class's own DSCP."""
    classes = {}
    for label, _, number in (pair.rpartition("=") for pair in given):
        if label not in probing.classes or number not in TRAFFIC_CLASSES:
            raise BadInput(f"--traffic-class: expected {' or '.join(f'{c}=N' for c in probing.classes)}, N from 0 to 7")
        classes[probing.classes[label].mark] = int(number)
    return classes
