"""`hopsight plan`: what a promise costs on a topology, worked out without sending anything."""

import json
from dataclasses import asdict
from pathlib import Path
from typing import Annotated

import typer

from hopsight.base.config import Probing, Promise
from hopsight.base.inputs import validate

app = typer.Typer()

REPORT = """\
{switches:,} switches and {nics:,} NICs. The promise needs {needed_through_a_switch:,} probes a second\
 through each switch.

  probes a second   {mirrored_to_hosts:>12,} to hosts, mirrored
                    {unmirrored_to_hosts:>12,} to hosts, not mirrored
                    {loopbacks:>12,} loopbacks, pinned switch by switch
                    {follow_up_allowance:>12,} more at most, to follow up missing replies
  copies a second   {copies:>12,}
  Gbit/s            {probe_gbit:>12} of probes
                    {copy_gbit:>12} of copies
  processes         {probers:>12} probers and {analyzers} analyzers, one of each to spare, at the speed of UDP trains

The least probed ToR is covered down to {tor_floor:.3%} loss."""


@app.command(rich_help_panel="Before going live")
def plan(
    topology: Path,
    loss: Annotated[float, typer.Option(help="One-way loss to alert on.")] = Promise().loss,
    seconds: Annotated[float, typer.Option(help="Within this long.")] = Promise().seconds,
    miss_chance: Annotated[float, typer.Option(help="But for this chance.")] = Promise().miss_chance,
    headroom: Annotated[float, typer.Option(help="Probe this many times faster than that needs.")] = Probing().headroom,
    budget: Annotated[float | None, typer.Option(help="A cap on probes a second for each NIC.")] = None,
    as_json: Annotated[bool, typer.Option("--json")] = False,
) -> None:
    """Print the probes, copies, bandwidth and machines that a promise costs."""
    from hopsight.plan.site import Site
    from hopsight.prober.costs import costs_of
    from hopsight.topology.load import load_fabric

    promise = validate({"loss": loss, "seconds": seconds, "miss_chance": miss_chance}, Promise, "options")
    probing = validate({"headroom": headroom, "budget": budget}, Probing, "options")
    costs = asdict(costs_of(Site.of(load_fabric(topology), promise, probing, b"")))
    print(json.dumps(costs) if as_json else REPORT.format(**costs))
