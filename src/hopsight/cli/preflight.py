"""The command that tries each switch and host before hopsight is started on them."""

import math
import secrets
import sys
from fnmatch import fnmatchcase
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopsight.base.config import Config, load_config
from hopsight.base.inputs import BadInput
from hopsight.cli.gear import PANEL, ConfigFile
from hopsight.cli.queries import AsJson

if TYPE_CHECKING:
    from hopsight.preflight.report import Report
    from hopsight.topology.fabric import Fabric

app = typer.Typer()

UNTESTED = "mirror_untested", "limit_untested", "mtu_untested", "beyond", "left_out"  # kinds of finding


@app.command(rich_help_panel=PANEL)
def preflight(
    prober: Annotated[
        str | None, typer.Argument(help="The prober whose machine this is, if there are several.")
    ] = None,
    only: Annotated[
        list[str] | None, typer.Option(metavar="GLOB", help="Only the switches of such a name or pod, and their hosts.")
    ] = None,
    interface: Annotated[
        str | None, typer.Option(help="Where the copies come to this machine; by default, any.")
    ] = None,
    copies: Annotated[
        list[Path] | None, typer.Option(help="Or a pipe from `tcpdump -U -w - proto gre` at each analyzer.")
    ] = None,
    rate: Annotated[int, typer.Option(min=10, max=10_000, help="Probes a second, in all.")] = 1000,
    limits: Annotated[
        int | None,
        typer.Option(
            min=2000,
            max=100_000,
            metavar="RATE",
            help="Also measure each mirror's limit, with up to so many large probes a second. It is overrun.",
        ),
    ] = None,
    mtu: Annotated[
        int | None,
        typer.Option(min=1501, max=9216, metavar="BYTES", help="Also find the links that pass no IP packet so large."),
    ] = None,
    out: Annotated[Path | None, typer.Option(help="Write the topology here, with the mirrors as measured.")] = None,
    config_file: ConfigFile = None,
    as_json: AsJson = False,
) -> None:
    """Test each switch and host gently from a prober's machine. Exits 1 if something has to change."""
    from rich.console import Console

    from hopsight.preflight.interfaces import Interfaces
    from hopsight.preflight.judge import judge
    from hopsight.preflight.limits import measure_limits, seconds_for_each
    from hopsight.preflight.mtu import check_uplinks, measure_mtu
    from hopsight.preflight.report import Report
    from hopsight.preflight.survey import Survey
    from hopsight.topology.addresses import families_of
    from hopsight.topology.check import check_files
    from hopsight.topology.load import fabric_of
    from hopsight.topology.replace import replace_topology

    if config_file is None:
        raise BadInput("give --config, or set HOPSIGHT_CONFIG")
    described, config = check_files(None, config_file)[1], load_config(config_file)
    name, fabric = _own_name(config, prober), fabric_of(described)
    if out and not out.parent.is_dir():
        raise BadInput(f"--out: {out.parent} is no folder")
    chosen = _matching(fabric, only or [])
    surveys = [Survey(fabric, config.probing, name, chosen, secrets.randbits(32), it) for it in families_of(fabric)]
    if not surveys[0].switches:
        raise BadInput(f"--only: {name} reaches none of those switches")
    wire, total = Interfaces(config, name, fabric, interface, copies or []), sum(map(Survey.most_probes, surveys))
    if mtu:
        check_uplinks(config.probers[name].uplinks.values(), mtu)
    print(f"Sending about {total:,} probes, which takes about {math.ceil(total / rate) + 5:,} s.", file=sys.stderr)
    with Console(stderr=True).status("probing") as progress:

        def show(_: int) -> None:
            progress.update(f"probing: {sum(len(each.probes) for each in surveys):,} of about {total:,}")

        for survey in surveys:
            survey.run(wire, rate, show)
    reports = {survey.family: judge(survey, described) for survey in surveys}
    if mtu:
        print("Trying jumbo frames, which takes half a minute more if some link drops them.", file=sys.stderr)
        for survey in surveys:
            measure_mtu(survey, mtu, reports[survey.family])
    report = Report.of_families(reports)
    if limits:
        seconds = math.ceil(len(surveys[0].switches) * seconds_for_each(limits))
        print(f"Measuring the mirrors' limits, which takes about {seconds:,} s.", file=sys.stderr)
        measure_limits(surveys[0], wire, limits, report, may_lose_copies=bool(copies))
    if as_json:
        print(report.model_dump_json())
    else:
        _show(report)
    if out:
        replace_topology(out, report.applied_to(described), allow_removals=True)
        print(f"{out}: has the topology, with the mirrors as measured.", file=sys.stderr)
    raise typer.Exit(0 if report.passed else 1)


def _own_name(config: Config, given: str | None) -> str:
    name = given or (min(config.probers) if len(config.probers) == 1 else "")
    if name not in config.probers:
        raise BadInput(f"name this machine's prober: one of {', '.join(config.probers)}")
    if not config.probers[name].uplinks:
        raise BadInput(f"{config.path}: probers.{name}: has no `uplinks`, and this tests real interfaces")
    return name


def _matching(fabric: "Fabric", globs: list[str]) -> set[str]:
    found = set[str]()
    for glob in globs:
        labels = zip(fabric.names, fabric.pods, strict=True)
        if not (names := {name for name, pod in labels if fnmatchcase(name, glob) or fnmatchcase(pod, glob)}):
            raise BadInput(f"--only: no switch that is probed has the name or pod {glob}")
        found |= names
    return found


def _show(report: "Report") -> None:
    from hopsight.topology.watchable import some

    for test, (passed, tried) in report.works.items():
        print(f"{passed:,} of {tried:,} {test}.")
    for finding in sorted(report.findings, key=lambda finding: bool(finding.change)):
        print(f"{'CHANGE' if finding.change else 'note'}: {some(finding.names)}: {finding.text}.")
        if finding.change:
            print(f"  {finding.change}.")
    if not report.passed:
        print("Run it again after those changes. --json lists every name.")
    elif any(finding.kind in UNTESTED for finding in report.findings):
        print("Nothing that was tested has to change. --json lists all that was not.")
    else:
        print("Nothing has to change.")
