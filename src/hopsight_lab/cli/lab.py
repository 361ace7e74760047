"""`hopsight lab`: breaking things in a running lab."""

import dataclasses
import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
import yaml

from hopsight.base.inputs import BadInput, blaming
from hopsight.cli.queries import LOCAL_CONFIG, connect

if TYPE_CHECKING:
    from hopsight_lab.network.control import LabClient

app = typer.Typer(help="Break things in the stand-in network, while it runs.", no_args_is_help=True)

Folder = Annotated[Path, typer.Option(envvar="HOPSIGHT_LAB", help="The folder that the lab was started in.")]
LOCAL_LAB = LOCAL_CONFIG.parent


@contextmanager
def _lab(folder: Path) -> Iterator["LabClient"]:
    from hopsight.base.lab_socket import LabError
    from hopsight_lab.network.control import LabClient

    try:
        yield LabClient(folder)
    except LabError as error:
        raise BadInput(str(error)) from error


NAMING_FIELDS = "switch", "peer", "rack", "host"  # a name is any text, such as 0102 or [a]


def _field(text: str) -> tuple[str, object]:
    name, equals, value = text.partition("=")
    if not equals:
        raise BadInput(f"{text}: expected FIELD=VALUE")
    try:
        is_name = name in NAMING_FIELDS and not value.startswith(("'", '"'))
        return name, value if is_name else yaml.safe_load(value)
    except (yaml.YAMLError, ValueError, LookupError, AttributeError):
        return name, value  # a glob, say


@app.command()
def inject(
    kind: Annotated[str, typer.Argument(help="loss, blackhole, host_stall, mirror_off...: see docs/drills.md.")],
    fields: Annotated[list[str], typer.Argument(help="Its fields as in a scenario, each as FIELD=VALUE.")],
    seconds: Annotated[float | None, typer.Option("--for", help="End it after this long.")] = None,
    folder: Folder = LOCAL_LAB,
) -> None:
    """Start an event now. For example:

    loss switch=tor-0-1 rate=0.001 direction=down --for 20
    blackhole switch=spine-0-1 rate=0.05
    corruption switch=leaf-1-0 rate=0.02
    switch_down switch=leaf-0-1
    host_stall rack=tor-1-2 'delay_ms=[200, 6000]'
    mirror_off switch=tor-0-3
    link_down switch=leaf-0-0 peer=spine-0-1
    host_off 'rack=tor-*' share=0.02
    congestion switch=tor-1-0 direction=down rate=0.01
    """
    from hopsight.base.records import MAINTENANCE_S
    from hopsight_lab.scenario.conditions import PlannedWork, ProbingRule
    from hopsight_lab.scenario.schema import ProcessFailure, parse_event

    event = parse_event({"at": 0, "for": seconds, "kind": kind} | dict(map(_field, fields)), "event")
    if isinstance(event, ProcessFailure):
        raise BadInput(f"event: kind: only a drill carries out `{kind}`")
    if isinstance(event, ProbingRule):
        raise BadInput("event: kind: use `hopsight probing` for that")
    if isinstance(event, PlannedWork):
        with connect(None, folder / LOCAL_CONFIG.name) as client:
            client.start_maintenance(event.switch, by="lab", for_s=seconds or MAINTENANCE_S)
        print(f"{event.switch} is in maintenance; `hopsight maintenance end` ends it")
        return
    with _lab(folder) as lab:
        print(f"event {lab.inject(event)} has begun")


@app.command()
def end(index: int, folder: Folder = LOCAL_LAB) -> None:
    """End an event."""
    with _lab(folder) as lab:
        report = lab.end(index)
    print(f"event {index} has ended, after {report.ended_at - report.started_at:.1f} s")


@app.command()
def events(folder: Folder = LOCAL_LAB) -> None:
    """List the events that are under way."""
    with _lab(folder) as lab:
        for index, fields in lab.active().items():
            shown = (
                f"{name}={value}" for name, value in fields.items() if name not in ("at", "kind") and value is not None
            )
            print(index, fields["kind"], *shown)


@app.command()
def counters(folder: Folder = LOCAL_LAB) -> None:
    """Print what the lab has carried, and what it has lost through its own fault, as JSON."""
    with _lab(folder) as lab:
        print(json.dumps(dataclasses.asdict(lab.counters()), indent=2))


@app.command()
def export(
    port: Annotated[int, typer.Option(min=1, max=65535, help="On loopback.")] = 9804, folder: Folder = LOCAL_LAB
) -> None:
    """Serve the switches' link state, discards and FCS errors to Prometheus as gnmic would, while the lab runs."""
    from prometheus_client import CollectorRegistry, start_http_server

    from hopsight.base.config import LOOPBACK, load_config
    from hopsight.topology.load import load_fabric
    from hopsight_lab.network.exporter import Exporter

    with _lab(folder) as lab, blaming("--port"):
        fabric, registry = load_fabric(load_config(folder / LOCAL_CONFIG.name).topology), CollectorRegistry()
        registry.register(Exporter(fabric, lambda: lab.active().values()))
        start_http_server(port, LOOPBACK, registry)
        print(f"serving http://{LOOPBACK}:{port}/metrics", flush=True)
        while True:
            lab.active()
            time.sleep(1)


@app.command()
def gnmi(
    port: Annotated[int, typer.Option(min=1, max=65535, help="On loopback.")] = 57400,
    trouble: Annotated[
        list[str] | None,
        typer.Option(help="KIND[:SWITCHES[:SECONDS]]; the kinds are lag, stop, clock, frozen, all_down and errors."),
    ] = None,
    folder: Folder = LOCAL_LAB,
) -> None:
    """Serve the switches' own state over gNMI as gnmic would, while the lab runs."""
    from hopsight.base.config import load_config
    from hopsight.base.inputs import validate
    from hopsight.topology.load import load_fabric
    from hopsight_lab.gnmi.server import STEP_S, GnmiServer
    from hopsight_lab.gnmi.troubles import Trouble

    given = (dict(zip(Trouble.model_fields, text.split(":", 2), strict=False)) for text in trouble or ())
    troubles = [validate(fields, Trouble, "--trouble") for fields in given]
    with _lab(folder) as lab, blaming("--port"):
        events = [*lab.active().values()]
        server = GnmiServer(load_fabric(load_config(folder / LOCAL_CONFIG.name).topology), lambda: events, port)
        server.troubles = troubles
        with server:
            print(
                f"serving at {server.addresses['*']}, without TLS",
                flush=True,
            )
            while True:
                events = [*lab.active().values()]
                time.sleep(STEP_S)


@app.command()
def linux(
    out: Annotated[Path, typer.Option(help="A new folder for the configuration, the logs and result.json.")],
    ipv6: Annotated[bool, typer.Option("--ipv6", help="Give it only IPv6, and have FRR route it.")] = False,
) -> None:
    """As root: run hopsight on a Clos of network namespaces, and break it. Exits 1 if a promise is not kept."""
    from hopsight.cli import display
    from hopsight.cli.warm_up import compile_kernels
    from hopsight_lab.cluster.local import NotReady
    from hopsight_lab.linux import bgp, clos, site, trial
    from hopsight_lab.network import namespaces

    if reason := namespaces.missing([*clos.PROGRAMS, *bgp.PROGRAMS * ipv6]):
        raise BadInput(f"no Linux Clos here: {reason}")
    with blaming(str(out)):
        out.mkdir(parents=True)
    with display.waiting("compiling the hot loops; only the first time is slow"):
        compile_kernels()
    try:
        with site.LinuxSite(out, site.linux_topology(6 if ipv6 else 4)) as running:
            result = trial.run_trial(running, display.show_step)
    except (namespaces.Unavailable, NotReady) as error:
        raise BadInput(str(error)) from error
    (out / "result.json").write_text(result.model_dump_json(indent=2))
    for alert in (*result.alerts_for_hosts, *result.alerts_for_loss):
        display.show_event(alert)
        display.show_evidence(alert)
    timing = "no alert came in time" if result.seconds_to_alert is None else f"after {result.seconds_to_alert:.1f} s"
    display.say(f"Alerts for trouble on hosts: {len(result.alerts_for_hosts)}. For the loss: {timing}.")
    display.say("Passed." if result.passed else "FAILED.")
    raise typer.Exit(0 if result.passed else 1)
