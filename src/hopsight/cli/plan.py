"""`hopsight plan`: what a promise costs on a topology, worked out without sending anything."""

import json
from dataclasses import asdict
from pathlib import Path
from typing import Annotated, Any, TypeVar

import typer

from hopsight.base.config import Probing, Promise, load_config
from hopsight.base.inputs import BadInput, Strict, validate
from hopsight.cli.gear import ConfigFile

app = typer.Typer()
Settings = TypeVar("Settings", bound=Strict)

REPORT = """\
{switches:,} switches and {nics:,} NICs. The promise needs {needed_through_a_switch:,} probes a second\
 through each switch, in each class of traffic ({classes}).

  probes a second   {mirrored_to_hosts:>12,} to hosts, mirrored
                    {unmirrored_to_hosts:>12,} to hosts, not mirrored
                    {loopbacks:>12,} loopbacks, pinned switch by switch
                    {follow_up_allowance:>12,} more at most, to follow up missing replies
  copies a second   {copies:>12,} at least, while no probe and no copy is lost
                    {most_copies:>12,} at most, with all the follow-up
  from one switch   {by_tier}
  Gbit/s            {probe_gbit:>12} of probes
                    {prober_gbit:>12} from each of the topology's probers ({probers_listed})
                    {copy_gbit:>12} of copies, at least
  the busiest host  {host_probes:>12,} probes a second, or {host_mbit} Mbit/s; with follow-up, up to {nic_cap:,} a NIC
  processes         {probers:>12} probers and {analyzers} analyzers, one of each to spare
  steady cores      {prober_cores:>12} for probers and {analyzer_cores} for analyzers, as measured on shared rings
                    {copying_cores:>12} more where the kernel copies each packet, as measured on veths
                    {other_cores:>12} for the localizers ({localizers}), stores and api nodes
  archive, GB a day {archive_gb_a_day:>12} at least, and up to {most_archive_gb_a_day} with all the follow-up

The least probed ToR is covered down to {tor_floor:.3%} loss.
Even a sound fabric loses a little, which sets off follow-up. In a small one that can make tens of times the
least copies, so size no policer by those. `hopsight simulate` counts them, and probing.budget lowers the most."""
TOO_FEW_LARGE = """\
Only {large_share:.0%} of the large probes that the promise needs fit under the caps, so switches may read `partial`.
Add probers, or raise probing.max_gbit, max_rate or budget."""

ENOUGH_SPARE = 15_000  # chosen: copies a second. With 20,000 pages are in time, and with 10,000 many are not
TIGHT_LIMITS = f"""
Pages can be late where a mirror's limit leaves under {ENOUGH_SPARE:,} copies a second for follow-up: {{tight}}."""


def _mirror_line(load: dict[str, Any]) -> str:
    peak = f"{load['peak']:,} at most, by `mirror.limit`" if load["peak"] else "no `mirror.limit` bounds the peak"
    return f"{load['steady']:>12,} steady copies at the busiest {load['tier']}; {peak}"


def _option(meaning: str, default: object) -> Any:
    return typer.Option(help=meaning, show_default=f"the configuration's, or {default}")


def _with_options(settings: Settings, **options: float | None) -> Settings:
    given = {name: value for name, value in options.items() if value is not None}
    return validate(settings.model_dump() | given, type(settings), "options")


@app.command(rich_help_panel="Before going live")
def plan(
    topology: Annotated[Path | None, typer.Argument(help="Instead of the configuration's.")] = None,
    config_file: ConfigFile = None,
    loss: Annotated[float | None, _option("One-way loss to alert on.", Promise().loss)] = None,
    seconds: Annotated[float | None, _option("Within this long.", Promise().seconds)] = None,
    miss_chance: Annotated[float | None, _option("But for this chance.", Promise().miss_chance)] = None,
    headroom: Annotated[float | None, _option("Probe so many times faster than needed.", Probing().headroom)] = None,
    budget: Annotated[float | None, _option("A cap on probes a second for each NIC.", "none")] = None,
    as_json: Annotated[bool, typer.Option("--json")] = False,
) -> None:
    """Print the probes, bandwidth, cores and storage that a promise costs."""
    from hopsight.plan.site import Site
    from hopsight.prober.costs import costs_of
    from hopsight.topology.load import load_fabric

    promise, probing, analyzers = Promise(), Probing(), 0
    if config_file:
        config = load_config(config_file)
        promise, probing, analyzers = config.promise, config.probing, len(config.analyzers)
        topology = topology or config.topology
    if topology is None:
        raise BadInput("give a topology file, or --config")
    promise = _with_options(promise, loss=loss, seconds=seconds, miss_chance=miss_chance)
    probing = _with_options(probing, headroom=headroom, budget=budget)
    costs = asdict(costs_of(Site.of(load_fabric(topology), promise, probing, b""), analyzers))
    report = f"{REPORT}\n{TOO_FEW_LARGE}" if costs["large_share"] < 1 else REPORT
    limited = [load for load in costs["mirrors"] if load["least_spare"] is not None]
    tight = [load["tier"] for load in limited if load["least_spare"] < ENOUGH_SPARE]
    report += TIGHT_LIMITS * bool(tight)
    by_tier = f"\n{'':20}".join(map(_mirror_line, costs["mirrors"])) or "none: no switch has a mirror"
    print(json.dumps(costs) if as_json else report.format(**costs, by_tier=by_tier, tight=", ".join(tight)))
